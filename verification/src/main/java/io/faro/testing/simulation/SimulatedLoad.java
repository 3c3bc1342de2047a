package io.faro.testing.simulation;

import io.faro.client.Application;
import io.faro.client.ApplicationInfo;
import io.faro.client.ClientSettings;
import io.faro.client.Replication;
import io.faro.client.ShuffleSpec;
import io.faro.core.Durability;
import io.faro.core.runtime.EventLoop;
import io.faro.testing.history.Event;
import io.faro.testing.history.JobContext;
import io.faro.testing.history.RecordedJob;
import io.faro.testing.history.RecordingClient;
import io.faro.testing.load.JobSpec;
import io.faro.testing.support.SimulatedNetwork;
import io.faro.testing.support.SimulatedProcess;
import io.faro.transport.auth.Principal;
import io.faro.transport.auth.Role;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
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

  private final SimulatedCluster cluster;
  private final RandomGenerator random;
  private final List<JobContext> contexts;
  private final List<SimulatedNetwork.Host> executorHosts = new ArrayList<>();
  private final List<Application> applications = new ArrayList<>();
  private final List<Durability> durabilities;
  private final Set<RecordedJob> runningJobs = new LinkedHashSet<>();
  private final EventLoop.Timer arrivalTimer;
  private int jobCount;
  private long nextAttemptId;

  SimulatedLoad(SimulatedCluster cluster, List<Durability> durabilities, Consumer<Event> history) {
    this.cluster = cluster;
    this.random = cluster.random;
    this.durabilities = durabilities;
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
                index -> new JobContext(driver, driver.newEventLoop("jobs"), clients, history))
            .toList();
    for (Durability durability : durabilities) {
      applications.add(
          cluster.await(
              "the application's registration",
              cluster
                  .draw(clients)
                  .client()
                  .registerApplication(
                      SimulatedCoordinators.ADDRESSES,
                      () -> cluster.keyRing.issue(Principal.of(Role.CLIENT)),
                      new ApplicationInfo("simulation", "user", "", durability))));
    }
    Duration interval = Duration.ofSeconds(4).dividedBy(cluster.getServers().size());
    this.arrivalTimer = contexts.get(0).loop().scheduleRepeating(interval, this::startJob);
  }

  long getTimeMillis() {
    return contexts.get(0).getTimeMillis();
  }

  /** Stops the arrivals, and waits until every job has read and deleted its data. */
  void finishJobs() {
    arrivalTimer.cancel();
    runningJobs.forEach(RecordedJob::expedite);
    cluster.waitUntil("the end of the jobs", runningJobs::isEmpty);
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
            jobCount, partitionCount, 1L << random.nextInt(40), durabilities.get(applicationIndex));
    JobContext context = contexts.get(jobCount % contexts.size());
    RecordedJob job = new RecordedJob(context, "job" + jobCount++, spec, shuffle, nextAttemptId);
    nextAttemptId += job.getAttemptIdCount();
    runningJobs.add(job);
    job.run(applications.get(applicationIndex)).thenRun(() -> runningJobs.remove(job));
  }

  private long drawMillis(int maxSeconds) {
    return cluster.drawDuration(maxSeconds).toMillis();
  }
}
