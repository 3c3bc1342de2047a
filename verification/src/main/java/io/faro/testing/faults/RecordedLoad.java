package io.faro.testing.faults;

import io.faro.client.Application;
import io.faro.client.ApplicationInfo;
import io.faro.client.ClientOptions;
import io.faro.client.ClientSettings;
import io.faro.client.Replication;
import io.faro.client.ShuffleSpec;
import io.faro.core.Durability;
import io.faro.core.config.Configuration;
import io.faro.core.runtime.EventLoop;
import io.faro.core.runtime.Futures;
import io.faro.core.runtime.SystemPlatform;
import io.faro.testing.history.Event;
import io.faro.testing.history.JobContext;
import io.faro.testing.history.RecordedJob;
import io.faro.testing.history.RecordingClient;
import io.faro.testing.load.JobSpec;
import io.faro.transport.auth.Credential;
import io.faro.transport.net.NettyNetwork;
import io.faro.transport.net.Tls;
import io.faro.transport.net.TlsOptions;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Starts recorded jobs at random times, on several clients. A new application takes over the
 * arrivals every few seconds, and an old one ends with its last job. As in Spark, a job may reuse
 * the shuffle id of a deleted one.
 */
final class RecordedLoad implements AutoCloseable {
  private static final int CLIENT_COUNT = 4;
  private static final Duration APPLICATION_INTERVAL = Duration.ofSeconds(3);

  /** It exceeds the write timeout, after which a job that still runs has hung. */
  private static final Duration FINISH_TIMEOUT = Duration.ofMinutes(6);

  /** The state of one application. Confined to the loop. */
  private static final class Driver {
    final Application application;
    final Queue<Integer> deletedShuffleIds = new ArrayDeque<>();
    int startedJobCount;
    int runningJobCount;
    long nextAttemptId;

    Driver(Application application) {
      this.application = application;
    }
  }

  private final LoadOptions options;
  private final Configuration configuration;
  private final Credential credential;
  private final Random random;
  private final SystemPlatform platform = new SystemPlatform();
  private final EventLoop loop = platform.newEventLoop("jobs");
  private final NettyNetwork network;
  private final List<FaultyNetwork> clientNetworks = new ArrayList<>();
  private final JobContext context;
  private final Map<RecordedJob, CompletableFuture<Void>> runningJobs = new ConcurrentHashMap<>();
  private final Set<Long> applicationIds = new HashSet<>();
  private @Nullable Driver currentDriver;
  private boolean stopped;

  RecordedLoad(
      LoadOptions options,
      Map<String, String> clientProperties,
      long seed,
      Consumer<Event> history) {
    this.options = options;
    this.configuration = Configuration.parse(clientProperties, ClientOptions.ALL);
    this.credential = Credential.load(configuration.get(ClientOptions.CREDENTIAL_FILE));
    this.random = new Random(seed);
    this.network = new NettyNetwork(2, Tls.forClient(configuration.find(TlsOptions.TRUST_FILE)));
    List<RecordingClient> clients = new ArrayList<>();
    for (int index = 0; index < CLIENT_COUNT; index++) {
      FaultyNetwork clientNetwork = new FaultyNetwork(network, random.nextLong());
      clientNetworks.add(clientNetwork);
      clients.add(
          RecordingClient.create(
              platform,
              clientNetwork,
              platform.newEventLoop("client"),
              createSettings(clientProperties, index)));
    }
    this.context = new JobContext(platform, loop, clients, history);
  }

  /** Registers the first application, and starts the arrivals. */
  void start() {
    registerApplication().join();
    loop.execute(this::scheduleJob);
    loop.schedule(APPLICATION_INTERVAL, this::replaceApplication);
  }

  List<FaultyNetwork> getClientNetworks() {
    return clientNetworks;
  }

  /** Makes the running jobs read their data now, and waits for their end. */
  void finishRunningJobs() {
    Map<RecordedJob, CompletableFuture<Void>> jobs = Map.copyOf(runningJobs);
    jobs.keySet().forEach(RecordedJob::expedite);
    Futures.allOf(jobs.values())
        .completeOnTimeout(null, FINISH_TIMEOUT.toSeconds(), TimeUnit.SECONDS)
        .join();
  }

  /** Stops the arrivals, and ends the idle times of the running jobs evenly over {@code period}. */
  void expediteJobsGradually(Duration period) throws InterruptedException {
    stopArrivals();
    List<RecordedJob> jobs = List.copyOf(runningJobs.keySet());
    for (RecordedJob job : jobs) {
      job.expedite();
      TimeUnit.NANOSECONDS.sleep(period.toNanos() / jobs.size());
    }
  }

  /** Stops the arrivals, finishes the running jobs and closes the clients. */
  @Override
  public void close() {
    stopArrivals();
    finishRunningJobs();
    CompletableFuture.supplyAsync(() -> currentDriver, loop)
        .thenCompose(driver -> Objects.requireNonNull(driver).application.end())
        // Without a coordinator, the lease expires instead.
        .exceptionally(failure -> null)
        .join();
    context.clients().forEach(client -> client.client().close());
    network.close();
    platform.close();
  }

  private void stopArrivals() {
    CompletableFuture.runAsync(() -> stopped = true, loop).join();
  }

  /** Gives the clients each replication path in turn. */
  private static ClientSettings createSettings(Map<String, String> properties, int clientIndex) {
    Map<String, String> entries = new HashMap<>(properties);
    Replication replication = clientIndex % 2 == 0 ? Replication.WRITER : Replication.SERVER;
    entries.put(ClientOptions.REPLICATION.key(), replication.name());
    return ClientSettings.from(Configuration.parse(entries, ClientOptions.ALL));
  }

  private void replaceApplication() {
    if (stopped) {
      return;
    }
    long startMillis = context.getTimeMillis();
    registerApplication()
        .whenComplete(
            (unused, failure) -> {
              if (failure != null) {
                String name = "registration-" + platform.getRandom().nextLong(Long.MAX_VALUE);
                context
                    .history()
                    .accept(new Event.JobStart(name, startMillis, Durability.REPLICATED));
                context
                    .history()
                    .accept(
                        new Event.JobEnd(
                            name, context.getTimeMillis(), JobContext.toFailure(failure)));
              }
              loop.schedule(APPLICATION_INTERVAL, this::replaceApplication);
            });
  }

  private CompletableFuture<Void> registerApplication() {
    Durability durability = options.usesDiskDurability() ? Durability.DISK : Durability.REPLICATED;
    return context
        .clients()
        .get(0)
        .client()
        .registerApplication(
            configuration.get(ClientOptions.COORDINATORS),
            () -> credential,
            new ApplicationInfo("recorded-load", "faro-bench", "", durability))
        .thenAcceptAsync(
            application -> {
              if (!applicationIds.add(application.getApplicationId())) {
                throw new IllegalStateException(
                    "application id " + application.getApplicationId() + " was issued twice");
              }
              Driver previousDriver = currentDriver;
              currentDriver = new Driver(application);
              if (previousDriver != null) {
                endIfIdle(previousDriver);
              }
            },
            loop);
  }

  private void scheduleJob() {
    loop.schedule(
        options.drawArrivalGap(random),
        () -> {
          if (!stopped) {
            scheduleJob();
            startJob(Objects.requireNonNull(currentDriver));
          }
        });
  }

  private void startJob(Driver driver) {
    JobSpec spec = options.drawJob(random);
    int jobIndex = driver.startedJobCount++;
    int shuffleId = Objects.requireNonNullElse(driver.deletedShuffleIds.poll(), jobIndex);
    // An overestimate spreads a small shuffle over several partition groups.
    long estimatedBytes = spec.byteCount() << random.nextInt(16);
    RecordedJob job =
        new RecordedJob(
            context,
            driver.application.getApplicationId() + "/" + jobIndex,
            spec,
            new ShuffleSpec(
                shuffleId, spec.partitionCount(), estimatedBytes, options.drawDurability(random)),
            driver.nextAttemptId);
    driver.nextAttemptId += job.getAttemptIdCount();
    driver.runningJobCount++;
    CompletableFuture<Void> ended = job.run(driver.application);
    runningJobs.put(job, ended);
    ended.thenRun(
        () -> {
          runningJobs.remove(job);
          driver.runningJobCount--;
          driver.deletedShuffleIds.add(shuffleId);
          endIfIdle(driver);
        });
  }

  private void endIfIdle(Driver driver) {
    if (driver.runningJobCount == 0 && !driver.equals(currentDriver)) {
      driver.application.end();
    }
  }
}
