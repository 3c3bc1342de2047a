package io.faro.testing.bench.fanout;

import io.faro.server.metrics.Counter;
import io.faro.testing.bench.fanout.ClientMain.Workload;
import io.faro.testing.bench.fanout.ProcessResources.CpuSample;
import io.faro.testing.bench.fanout.ServerHostMain.CrashedServer;
import io.faro.testing.harness.Polling;
import io.faro.testing.load.JobRecord;
import io.faro.testing.scenario.Report;
import io.faro.testing.support.Processes;
import io.faro.transport.proto.MemberStatus;
import io.faro.transport.proto.ServerStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One client process on one fleet, and the measurements of {@link FanOutScenario}. */
final class FanOutRun implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(FanOutRun.class);
  private static final int CLIENT_CPU_COUNT = 2;
  private static final Duration REPAIR_TIMEOUT = Duration.ofMinutes(2);

  /** A job that takes at most this much longer than without a fault takes its usual time. */
  private static final double USUAL_DELAY_SECONDS = 1;

  /** CPU seconds for each GB of the jobs, less what the idle processes use. */
  record Cost(double clientCpuSecondsPerGb, double serverCpuSecondsPerGb, double idleServerCores) {}

  /**
   * @param recoverySeconds NaN if jobs that arrived at the end of the load were still delayed
   */
  record StallResult(double recoverySeconds, double maxDelaySeconds) {}

  /**
   * @param repairSeconds from the crash until no byte is under-replicated
   * @param repairedBytesRatio the bytes that repair copied, over those of the crashed server
   * @param checkRatio the groups that repair checked, over those of the crashed server
   */
  record CrashResult(
      double repairSeconds, double repairedBytesRatio, double checkRatio, double maxDelaySeconds) {}

  private final FanOutFleet fleet;
  private final Workload workload;
  private final Report report;
  private final Duration period;
  private final ChildJvm client;
  private final ScheduledExecutorService executor = Executors.newScheduledThreadPool(2);
  private final AtomicInteger maxSocketCount = new AtomicInteger();
  private final Map<Long, Double> usualSecondsBySeed = new HashMap<>();

  /** Every job is counted in {@code report}. */
  FanOutRun(FanOutFleet fleet, Workload workload, List<String> clientJvmOptions, Report report)
      throws IOException {
    this.fleet = fleet;
    this.workload = workload;
    this.report = report;
    this.period = Duration.ofMillis(workload.periodMillis());
    this.client =
        new ChildJvm(
            ProcessResources.createAffinityLauncher(CLIENT_CPU_COUNT),
            clientJvmOptions,
            ClientMain.class,
            fleet.getDirectory().resolve("client.log"));
    executor.scheduleWithFixedDelay(
        () ->
            maxSocketCount.accumulateAndGet(
                ProcessResources.countSockets(client.getProcess()), Math::max),
        0,
        1,
        TimeUnit.SECONDS);
  }

  int getMaxSocketCount() {
    return maxSocketCount.get();
  }

  /** Warms up, and then measures an idle interval and one period of jobs. */
  Cost measureCost(Duration warmUp) throws InterruptedException {
    awaitJobs("Warm-up", startJobs(warmUp, false));
    List<Process> clients = List.of(client.getProcess());
    List<Process> hosts = fleet.getHostProcesses();
    CpuSample clientIdle = CpuSample.take(clients);
    CpuSample hostsIdle = CpuSample.take(hosts);
    Thread.sleep(period.toMillis() / 2);
    CpuSample clientStart = CpuSample.take(clients);
    CpuSample hostsStart = CpuSample.take(hosts);
    List<JobRecord> jobs = awaitJobs("Undisturbed", startJobs(period, false));
    jobs.forEach(job -> usualSecondsBySeed.put(job.seed(), job.seconds()));
    double gigabytes = jobs.stream().mapToLong(JobRecord::plannedByteCount).sum() / 1e9;
    Cost cost =
        new Cost(
            computeLoadCpuSeconds(clientIdle, clientStart, CpuSample.take(clients)) / gigabytes,
            computeLoadCpuSeconds(hostsIdle, hostsStart, CpuSample.take(hosts)) / gigabytes,
            computeCores(hostsIdle, hostsStart));
    LOG.info("{}", cost);
    return cost;
  }

  /** Stops 5% of the servers and throttles the client, under a load that lasts two more periods. */
  StallResult measureStall(Duration stall) throws IOException, InterruptedException {
    Duration lead = period.dividedBy(3);
    CompletableFuture<List<JobRecord>> load =
        startJobs(lead.plus(stall).plus(period.multipliedBy(2)), false);
    Thread.sleep(lead.toMillis());
    Processes.sendSignal(fleet.getSmallHostProcess(), "STOP");
    ProcessResources.throttleToQuarter(client.getProcess(), stall);
    Processes.sendSignal(fleet.getSmallHostProcess(), "CONT");
    long stallEndMillis = System.currentTimeMillis();
    List<JobRecord> jobs = awaitJobs("Stall", load);
    long lastDelayedArrivalMillis =
        jobs.stream()
            .filter(job -> job.failure() != null || computeDelaySeconds(job) > USUAL_DELAY_SECONDS)
            .mapToLong(JobRecord::arrivalEpochMillis)
            .reduce(stallEndMillis, Math::max);
    long lastArrivalMillis = jobs.get(jobs.size() - 1).arrivalEpochMillis();
    boolean recovered = lastDelayedArrivalMillis < lastArrivalMillis - lead.toMillis();
    return new StallResult(
        recovered ? (lastDelayedArrivalMillis - stallEndMillis) / 1e3 : Double.NaN,
        computeMaxDelaySeconds(jobs));
  }

  /** Stores one period of shuffles, and crashes a server during the next period. */
  CrashResult measureCrash() throws InterruptedException, TimeoutException {
    awaitJobs("Retained", startJobs(period, true));
    CompletableFuture<List<JobRecord>> load = startJobs(period, false);
    Thread.sleep(period.toMillis() / 3);
    long startCheckCount = fleet.sumCounter(Counter.CHECKED_GROUPS);
    CrashedServer crashed = fleet.crashServer();
    long crashNanos = System.nanoTime();
    long startRepairedBytes = fleet.sumCounter(Counter.REPAIRED_BYTES);
    Polling.waitUntil(
        "the repair of the crashed server's blocks", REPAIR_TIMEOUT, this::isRepaired);
    double repairSeconds = (System.nanoTime() - crashNanos) / 1e9;
    double repairedBytes = fleet.sumCounter(Counter.REPAIRED_BYTES) - startRepairedBytes;
    double checkCount = fleet.sumCounter(Counter.CHECKED_GROUPS) - startCheckCount;
    LOG.info("{}; {} groups were checked", crashed, checkCount);
    return new CrashResult(
        repairSeconds,
        repairedBytes / crashed.storedBytes(),
        checkCount / crashed.groupCount(),
        computeMaxDelaySeconds(awaitJobs("Crash", load)));
  }

  @Override
  public void close() {
    executor.shutdownNow();
    client.close();
  }

  private boolean isRepaired() {
    List<ServerStatus> servers = fleet.getCluster().getStatus().getServersList();
    return servers.stream().anyMatch(FanOutRun::isDead)
        && servers.stream()
            .filter(server -> !isDead(server))
            .allMatch(
                server -> server.getUnderReplicatedBytes() == 0 && !server.getRepairCheckPending());
  }

  private static boolean isDead(ServerStatus server) {
    return server.getStatus() == MemberStatus.MEMBER_STATUS_DEAD;
  }

  private CompletableFuture<List<JobRecord>> startJobs(Duration duration, boolean retained) {
    ClientMain.Request request = new ClientMain.Request(workload, duration.toMillis(), retained);
    return CompletableFuture.supplyAsync(
        () -> List.of(client.call(request, JobRecord[].class)), executor);
  }

  private List<JobRecord> awaitJobs(String phase, CompletableFuture<List<JobRecord>> load) {
    List<JobRecord> jobs = load.join();
    report.addJobs(jobs);
    LOG.info(
        "{}: {} jobs, of which the longest took {} s; at most {} sockets so far",
        phase,
        jobs.size(),
        Report.roundValue(jobs.stream().mapToDouble(JobRecord::seconds).max().orElse(0)),
        maxSocketCount.get());
    return jobs;
  }

  private double computeDelaySeconds(JobRecord job) {
    return job.seconds() - usualSecondsBySeed.getOrDefault(job.seed(), job.seconds());
  }

  private double computeMaxDelaySeconds(List<JobRecord> jobs) {
    return jobs.stream().mapToDouble(this::computeDelaySeconds).max().orElse(0);
  }

  private static double computeCores(CpuSample start, CpuSample end) {
    return end.computeCpuSecondsSince(start) / end.computeElapsedSecondsSince(start);
  }

  private static double computeLoadCpuSeconds(CpuSample idleStart, CpuSample start, CpuSample end) {
    return end.computeCpuSecondsSince(start)
        - computeCores(idleStart, start) * end.computeElapsedSecondsSince(start);
  }
}
