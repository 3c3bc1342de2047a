package io.faro.testing.load;

import io.faro.client.Application;
import io.faro.client.ApplicationInfo;
import io.faro.client.ClientOptions;
import io.faro.client.ClientSettings;
import io.faro.client.ClientStatistics;
import io.faro.client.FaroClient;
import io.faro.client.ShuffleHandle;
import io.faro.client.ShuffleSpec;
import io.faro.core.Durability;
import io.faro.core.config.Configuration;
import io.faro.core.runtime.Futures;
import io.faro.core.runtime.SystemPlatform;
import io.faro.transport.ProtoConversions;
import io.faro.transport.auth.Credential;
import io.faro.transport.net.NettyNetwork;
import io.faro.transport.net.Network;
import io.faro.transport.net.Tls;
import io.faro.transport.net.TlsOptions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs jobs in this process, on the asynchronous API of Faro's client. */
public final class FaroEngine implements Engine {
  private static final Logger LOG = LoggerFactory.getLogger(FaroEngine.class);
  private static final long END_TIMEOUT_SECONDS = 10;

  /**
   * How much of a compute cluster the engine stands in for.
   *
   * @param applicationCount applications are registered at the start, and take the jobs in turn
   * @param clientCount each client has its own connections and event loop, as an executor has
   * @param clientsPerApplication the number of clients over which one job's tasks spread
   */
  public record Topology(int applicationCount, int clientCount, int clientsPerApplication) {}

  private final SystemPlatform platform = new SystemPlatform();
  private final TaskExecutor executor = new TaskExecutor();
  private final TransferRecorder recorder = new TransferRecorder();
  private final List<FaroClient> clients = new ArrayList<>();
  private final List<Application> applications = new ArrayList<>();
  private final Queue<ShuffleJob> retainedJobs = new ConcurrentLinkedQueue<>();
  private final AtomicInteger jobCount = new AtomicInteger();
  private final Topology topology;
  private final Durability durability;
  private final Network network;

  private FaroEngine(
      Configuration configuration, Topology topology, UnaryOperator<Network> networkDecorator) {
    this.topology = topology;
    this.durability = configuration.get(ClientOptions.DURABILITY);
    int threadCount =
        configuration
            .find(ClientOptions.IO_THREADS)
            .orElse(Runtime.getRuntime().availableProcessors());
    Tls tls = Tls.forClient(configuration.find(TlsOptions.TRUST_FILE));
    this.network = networkDecorator.apply(new NettyNetwork(threadCount, tls));
    ClientSettings settings = ClientSettings.from(configuration);
    for (int index = 0; index < topology.clientCount(); index++) {
      clients.add(
          new FaroClient(platform, network, platform.newEventLoop("client"), settings, recorder));
    }
  }

  /** Registers the applications. {@code clientProperties} holds {@link ClientOptions}. */
  public static FaroEngine open(Map<String, String> clientProperties, Topology topology) {
    return open(clientProperties, topology, UnaryOperator.identity());
  }

  /** As {@link #open(Map, Topology)}, on a decorated network. */
  public static FaroEngine open(
      Map<String, String> clientProperties,
      Topology topology,
      UnaryOperator<Network> networkDecorator) {
    Configuration configuration = Configuration.parse(clientProperties, ClientOptions.ALL);
    FaroEngine engine = new FaroEngine(configuration, topology, networkDecorator);
    try {
      engine.registerApplications(configuration);
      return engine;
    } catch (RuntimeException e) {
      engine.close();
      throw e;
    }
  }

  /** Registers a job's shuffle, and its size, with the next application. */
  public ShuffleJob registerJob(JobSpec job) {
    return registerJob(job, Application::registerShuffle);
  }

  /** Registers a job as Spark does: only its map attempts know their size. */
  private ShuffleJob registerJobOfUnknownSize(JobSpec job) {
    return registerJob(
        job,
        (application, spec) ->
            application.registerShuffle(
                ShuffleSpec.ofMapCount(
                    spec.shuffleId(), spec.partitionCount(), job.mapCount(), durability)));
  }

  /** As {@link #registerJob(JobSpec)}, with one group for each list of first candidates. */
  public ShuffleJob registerPinnedJob(JobSpec job, List<List<Integer>> pinnedServerIds) {
    return registerJob(
        job,
        (application, spec) -> {
          ShuffleHandle handle = application.registerShuffle(spec);
          return ShuffleHandle.create(
              spec,
              pinnedServerIds,
              handle.decodeCredential(),
              handle.getClusterMapVersion(),
              ProtoConversions.encodeClusterMap(handle.decodeClusterMap()));
        });
  }

  private ShuffleJob registerJob(
      JobSpec job, BiFunction<Application, ShuffleSpec, ShuffleHandle> placement) {
    int jobIndex = jobCount.getAndIncrement();
    int applicationIndex = jobIndex % applications.size();
    Application application = applications.get(applicationIndex);
    ShuffleSpec spec =
        new ShuffleSpec(
            jobIndex / applications.size(), job.partitionCount(), job.byteCount(), durability);
    List<FaroClient> jobClients =
        IntStream.range(0, topology.clientsPerApplication())
            .mapToObj(offset -> clients.get((applicationIndex + offset) % clients.size()))
            .toList();
    return new ShuffleJob(
        job, application, placement.apply(application, spec), jobClients, executor, recorder);
  }

  @Override
  public CompletableFuture<JobOutcome> runJob(JobSpec job) {
    return CompletableFuture.supplyAsync(() -> registerJobOfUnknownSize(job), executor)
        .thenCompose(
            shuffle ->
                shuffle.runStages().whenComplete((outcome, failure) -> shuffle.deleteShuffle()));
  }

  @Override
  public CompletableFuture<JobOutcome> runRetainedJob(JobSpec job) {
    ShuffleJob shuffle = registerJobOfUnknownSize(job);
    retainedJobs.add(shuffle);
    return shuffle.runStages();
  }

  @Override
  public void deleteRetainedShuffles() {
    for (ShuffleJob job = retainedJobs.poll(); job != null; job = retainedJobs.poll()) {
      job.deleteShuffle();
    }
  }

  /** Returns the total duration of the reduce stages of the retained jobs. */
  public double sumRetainedReadSeconds() {
    return retainedJobs.stream().mapToDouble(ShuffleJob::getReadSeconds).sum();
  }

  public TransferRecorder getRecorder() {
    return recorder;
  }

  /** Returns the sum of one statistic over all clients. */
  public long sumStatistic(ToLongFunction<ClientStatistics> getter) {
    return clients.stream().map(FaroClient::getStatistics).mapToLong(getter).sum();
  }

  /** Returns the CPU time of this process, which includes generating and checking the data. */
  @Override
  public Duration getCpuTime() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
  }

  /** Ends the applications, which deletes their data. */
  @Override
  public void close() {
    Futures.allOf(applications.stream().map(Application::end).toList())
        .orTimeout(END_TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .exceptionally(
            failure -> {
              LOG.warn("Applications are left to expire: {}", failure.toString());
              return null;
            })
        .join();
    abandonApplications();
  }

  /** Closes every connection without ending the applications, as the death of a driver does. */
  public void abandonApplications() {
    applications.clear();
    clients.forEach(FaroClient::close);
    clients.clear();
    executor.close();
    network.close();
    platform.close();
  }

  private void registerApplications(Configuration configuration) {
    Credential credential = Credential.load(configuration.get(ClientOptions.CREDENTIAL_FILE));
    String user = System.getProperty("user.name");
    for (int index = 0; index < topology.applicationCount(); index++) {
      applications.add(
          clients
              .get(index % clients.size())
              .registerApplication(
                  configuration.get(ClientOptions.COORDINATORS),
                  () -> credential,
                  new ApplicationInfo("faro-bench-" + index, user, "", durability))
              .join());
    }
  }
}
