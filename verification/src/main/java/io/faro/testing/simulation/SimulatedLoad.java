package io.faro.testing.simulation;

import io.faro.client.Application;
import io.faro.client.ApplicationInfo;
import io.faro.client.ClientSettings;
import io.faro.client.FaroClient;
import io.faro.client.MapWriter;
import io.faro.client.Replication;
import io.faro.client.ShuffleHandle;
import io.faro.client.ShuffleSpec;
import io.faro.core.Durability;
import io.faro.core.ShuffleKey;
import io.faro.core.runtime.EventLoop;
import io.faro.core.runtime.Futures;
import io.faro.testing.history.Event;
import io.faro.testing.history.Impact;
import io.faro.testing.history.JobContext;
import io.faro.testing.history.RecordedJob;
import io.faro.testing.history.RecordingClient;
import io.faro.testing.load.JobSpec;
import io.faro.testing.support.SimulatedNetwork;
import io.faro.testing.support.SimulatedProcess;
import io.faro.transport.auth.Principal;
import io.faro.transport.auth.Role;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Recorded jobs that arrive at random in two applications, and run on simulated executors. */
final class SimulatedLoad {
  private static final int MIN_EXECUTORS = 3;
  private static final int SERVERS_PER_EXECUTOR = 2;
  private static final int MAX_JOBS_PER_SERVER = 2;

  /**
   * A simulated thread runs about 6,900 tasks a second, and a job's waits include its queue. Job
   * threads therefore scale with the cluster, as executors do. See journal/scale.md.
   */
  private static final int SERVERS_PER_JOB_THREAD = 7;

  /** More than one lease renewal carries, and than the coordinators once kept. */
  private static final int MASS_DELETION_COUNT = 12_000;

  private static final int STORED_MASS_DELETION_COUNT = 8;

  private record RunningShuffle(String jobName, ShuffleKey key, ShuffleSpec spec) {}

  private final SimulatedCluster cluster;
  private final RandomGenerator random;
  private final List<JobContext> contexts;
  private final List<SimulatedNetwork.Host> executorHosts = new ArrayList<>();
  private final List<Application> applications = new ArrayList<>();
  private final List<Durability> durabilities;
  private final Map<RecordedJob, RunningShuffle> runningJobs = new LinkedHashMap<>();
  private final Map<String, List<Long>> committedAttemptIdsByJob = new HashMap<>();
  private final Consumer<Event> history;
  private final EventLoop.Timer arrivalTimer;
  private int jobCount;
  private int nextShuffleId;
  private long nextAttemptId;

  SimulatedLoad(SimulatedCluster cluster, List<Durability> durabilities, Consumer<Event> history) {
    this.cluster = cluster;
    this.random = cluster.random;
    this.durabilities = durabilities;
    this.history = history;
    int executorCount = Math.max(MIN_EXECUTORS, cluster.getServers().size() / SERVERS_PER_EXECUTOR);
    List<RecordingClient> clients =
        IntStream.range(0, executorCount)
            .mapToObj(index -> startExecutor("executor" + index))
            .toList();
    SimulatedProcess driver = new SimulatedProcess(cluster.scheduler, "driver");
    int jobThreadCount = 1 + (cluster.getServers().size() - 1) / SERVERS_PER_JOB_THREAD;
    this.contexts =
        IntStream.range(0, jobThreadCount)
            .mapToObj(
                index ->
                    new JobContext(
                        driver,
                        driver.newEventLoop("jobs"),
                        clients,
                        event -> {
                          recordCommit(event);
                          history.accept(event);
                        }))
            .toList();
    for (Durability durability : durabilities) {
      applications.add(
          cluster.await(
              "the application's registration",
              cluster
                  .draw(clients)
                  .client()
                  .registerApplication(
                      cluster.coordinators.getAddresses(),
                      () -> cluster.keyRing.issue(Principal.of(Role.CLIENT)),
                      new ApplicationInfo("simulation", "user", "", durability))));
    }
    Duration interval = Duration.ofSeconds(4).dividedBy(cluster.getServers().size());
    this.arrivalTimer = contexts.get(0).loop().scheduleRepeating(interval, this::startJob);
  }

  long getTimeMillis() {
    return contexts.get(0).getTimeMillis();
  }

  /**
   * Records that the blocks on {@code server} were out of reach from {@code startMillis} to now.
   */
  void recordWithdrawal(SimulatedServer server, long startMillis) {
    Event.Interval time = new Event.Interval(startMillis, getTimeMillis());
    history.accept(
        new Event.Fault(
            "withdrawn-disks", server.getName(), time, Impact.ONE_COPY_WITHDRAWN, startMillis));
  }

  /** Stops the arrivals, and waits until every job has read and deleted its data. */
  void finishJobs() {
    arrivalTimer.cancel();
    runningJobs.keySet().forEach(RecordedJob::expedite);
    cluster.waitUntil("the end of the jobs", runningJobs::isEmpty);
  }

  /** Returns the replicated shuffles of the running jobs. */
  List<CopyCheck.Shuffle> listReplicatedShuffles() {
    List<CopyCheck.Shuffle> shuffles = new ArrayList<>();
    runningJobs.forEach(
        (job, shuffle) -> {
          List<Long> attemptIds = committedAttemptIdsByJob.get(shuffle.jobName);
          if (attemptIds != null && shuffle.spec.durability() == Durability.REPLICATED) {
            shuffles.add(
                new CopyCheck.Shuffle(
                    shuffle.key,
                    shuffle.spec.partitionCount(),
                    List.copyOf(attemptIds),
                    () -> runningJobs.containsKey(job)));
          }
        });
    return shuffles;
  }

  /** Deletes thousands of shuffles at once, and waits until those with blocks are on no server. */
  void deleteManyShuffles() {
    Application application = applications.get(0);
    FaroClient client = contexts.get(0).clients().get(0).client();
    int firstShuffleId = nextShuffleId;
    nextShuffleId += MASS_DELETION_COUNT;
    List<ShuffleKey> storedShuffles = new ArrayList<>();
    for (int index = 0; index < STORED_MASS_DELETION_COUNT; index++) {
      int shuffleId = firstShuffleId + index * MASS_DELETION_COUNT / STORED_MASS_DELETION_COUNT;
      ShuffleHandle handle =
          application.registerShuffle(new ShuffleSpec(shuffleId, 1, 0, durabilities.get(0)));
      MapWriter writer = client.newWriter(handle, 0);
      writer.write(0, ByteBuffer.allocate(100));
      cluster.await("a commit", writer.commit());
      storedShuffles.add(handle.getKey());
    }
    cluster.await("the deletions", deleteShuffles(firstShuffleId));
    for (ShuffleKey shuffle : storedShuffles) {
      for (SimulatedServer server : cluster.getServers()) {
        cluster.pollUntilClear(
            Duration.ofMinutes(1),
            () ->
                cluster.listBlocks(server, shuffle, 1).get(0).size() == 0
                    ? ""
                    : server.getName() + " keeps the deleted " + shuffle);
      }
    }
  }

  /** Deletes thousands of empty shuffles at once, without waiting. */
  void startMassDeletion() {
    int firstShuffleId = nextShuffleId;
    nextShuffleId += MASS_DELETION_COUNT;
    var unused = deleteShuffles(firstShuffleId);
  }

  private CompletableFuture<Void> deleteShuffles(int firstShuffleId) {
    return Futures.allOf(
        IntStream.range(firstShuffleId, firstShuffleId + MASS_DELETION_COUNT)
            .mapToObj(shuffleId -> applications.get(0).deleteShuffle(shuffleId, 1))
            .toList());
  }

  void endApplications() {
    applications.forEach(application -> cluster.await("the application's end", application.end()));
  }

  /** Returns the bytes of the buffers that the executors have not released. */
  long computeAllocatedBytes() {
    return executorHosts.stream().mapToLong(SimulatedNetwork.Host::getAllocatedBytes).sum();
  }

  private RecordingClient startExecutor(String name) {
    SimulatedProcess process = new SimulatedProcess(cluster.scheduler, name);
    SimulatedNetwork.Host host = cluster.network.attach(process);
    executorHosts.add(host);
    ClientSettings defaults = ClientSettings.DEFAULTS;
    ClientSettings settings =
        new ClientSettings(
            cluster.draw(List.of(32 << 10, 1 << 20)),
            cluster.draw(List.of(8 << 10, 1 << 20)),
            cluster.draw(List.of(4 << 10, 16 << 10)),
            defaults.writeTimeout(),
            defaults.readTimeout(),
            defaults.requestTimeout(),
            cluster.draw(List.of(Replication.values())));
    return RecordingClient.create(process, host, process.newEventLoop("client"), settings);
  }

  private void startJob() {
    if (runningJobs.size() >= MAX_JOBS_PER_SERVER * cluster.getServers().size()) {
      return;
    }
    int partitionCount = 1 + random.nextInt(cluster.draw(List.of(3, 3, 3, 20, 20, 20, 20, 400)));
    JobSpec spec =
        new JobSpec(
            random.nextLong(),
            1 + random.nextInt(5),
            partitionCount,
            random.nextInt(cluster.draw(List.of(500, 20_000, 20_000, 200_000)))
                * (cluster.overloaded ? 3L : 1L),
            1 + random.nextInt(4),
            new JobSpec.Skew(random.nextDouble(), 0),
            new JobSpec.Pacing(drawMillis(20), drawMillis(200), drawMillis(200)),
            new JobSpec.ExtraAttempts(0.15, 0.15));
    int applicationIndex = random.nextInt(applications.size());
    ShuffleSpec shuffle =
        new ShuffleSpec(
            nextShuffleId++,
            partitionCount,
            1L << random.nextInt(40),
            durabilities.get(applicationIndex),
            random.nextBoolean() ? spec.mapCount() : 0);
    JobContext context = contexts.get(jobCount % contexts.size());
    String name = "job" + jobCount++;
    RecordedJob job = new RecordedJob(context, name, spec, shuffle, nextAttemptId);
    nextAttemptId += job.getAttemptIdCount();
    Application application = applications.get(applicationIndex);
    runningJobs.put(
        job,
        new RunningShuffle(
            name, new ShuffleKey(application.getApplicationId(), shuffle.shuffleId()), shuffle));
    job.run(application).thenRun(() -> runningJobs.remove(job));
  }

  private void recordCommit(Event event) {
    if (event instanceof Event.Commit commit) {
      committedAttemptIdsByJob
          .computeIfAbsent(commit.job(), job -> new ArrayList<>())
          .add(commit.attemptId());
    }
  }

  private long drawMillis(int maxSeconds) {
    return cluster.drawDuration(maxSeconds).toMillis();
  }
}
