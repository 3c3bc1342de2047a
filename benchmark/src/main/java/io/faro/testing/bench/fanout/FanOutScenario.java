package io.faro.testing.bench.fanout;

import io.faro.testing.bench.fanout.ClientMain.Workload;
import io.faro.testing.bench.fanout.FanOutRun.Cost;
import io.faro.testing.bench.fanout.FanOutRun.CrashResult;
import io.faro.testing.bench.fanout.FanOutRun.StallResult;
import io.faro.testing.scenario.Report;
import io.faro.testing.scenario.Scenario;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Shows whether a job's cost, and a failure's, depend on the size of the fleet. */
@Command(
    name = "fan-out",
    description = {
      "One client process on 2 CPUs runs the job mix on a large fleet, whose servers share 5 JVMs.",
      "REFERENCE: the same load on 20 servers, for the CPU ratios.",
      "STALL: 5%% of the servers stop, and the client gets a quarter of its CPU time.",
      "CRASH: one server crashes, and is repaired."
    })
public final class FanOutScenario extends Scenario {
  private static final int REFERENCE_SERVER_COUNT = 20;

  private enum Part {
    REFERENCE,
    STALL,
    CRASH
  }

  @Option(names = "--parts", split = ",", description = "Any of ${COMPLETION-CANDIDATES}.")
  private Set<Part> parts = EnumSet.allOf(Part.class);

  @Option(names = "--servers", description = "The size of the large fleet; at least 20.")
  private int serverCount = 1000;

  @Option(names = "--applications", description = "They share the jobs.")
  private int applicationCount = 150;

  @Option(names = "--mb-per-s", description = "The load before replication.")
  private double megabytesPerSecond = 15;

  @Option(names = "--jobs-per-s", description = "The arrival rate.")
  private double jobsPerSecond = 5;

  @Option(names = "--period", description = "The time after which the jobs repeat.")
  private Duration period = Duration.ofSeconds(30);

  @Option(names = "--warm-up", description = "The load before the first measurement.")
  private Duration warmUp = Duration.ofSeconds(60);

  @Option(names = "--stall", description = "The duration of the stall.")
  private Duration stall = Duration.ofSeconds(60);

  @Option(names = "--client-jvm-option", paramLabel = "OPTION", description = "For the client.")
  private List<String> clientJvmOptions = new ArrayList<>();

  @Option(
      names = "--dir",
      description = "A new directory for data and logs, which is kept. Default: a temporary one.")
  private @Nullable Path directory;

  @Override
  protected void runScenario(Report report) throws Exception {
    if (serverCount < REFERENCE_SERVER_COUNT || applicationCount < 1) {
      throw newUsageException("--servers must be at least 20, and --applications positive");
    }
    report.put("servers", serverCount);
    Cost reference = null;
    if (parts.contains(Part.REFERENCE)) {
      try (FanOutFleet fleet = startFleet(REFERENCE_SERVER_COUNT, "reference");
          FanOutRun run = startClient(fleet, report)) {
        reference = run.measureCost(warmUp);
      }
    }
    try (FanOutFleet fleet = startFleet(serverCount, "fleet");
        FanOutRun run = startClient(fleet, report)) {
      reportCost(run.measureCost(warmUp), reference, report);
      report.put("undisturbed_max_sockets", run.getMaxSocketCount());
      measureFaults(run, report);
      report.put("max_sockets", run.getMaxSocketCount()).expectAtMost(1.1 * serverCount);
    }
  }

  private void measureFaults(FanOutRun run, Report report)
      throws IOException, InterruptedException {
    if (parts.contains(Part.STALL)) {
      StallResult result = run.measureStall(stall);
      report.put("recovery_s", result.recoverySeconds()).expectAtMost(30);
      report.put("stall_max_delay_s", result.maxDelaySeconds());
    }
    if (parts.contains(Part.CRASH)) {
      try {
        CrashResult result = run.measureCrash();
        report.put("repair_s", result.repairSeconds());
        report.put("repaired_bytes_ratio", result.repairedBytesRatio());
        report.put("repair_check_ratio", result.checkRatio()).expectAtMost(2);
        report.put("crash_max_delay_s", result.maxDelaySeconds());
      } catch (TimeoutException e) {
        report.addBrokenPromise(String.valueOf(e.getMessage()));
      }
    }
  }

  private static void reportCost(Cost cost, @Nullable Cost reference, Report report) {
    report.put("client_cpu_s_per_gb", cost.clientCpuSecondsPerGb());
    report.put("server_cpu_s_per_gb", cost.serverCpuSecondsPerGb());
    report.put("idle_server_cores", cost.idleServerCores());
    if (reference != null) {
      report
          .put("client_cpu_ratio", cost.clientCpuSecondsPerGb() / reference.clientCpuSecondsPerGb())
          .expectAtMost(1.5);
      report
          .put("server_cpu_ratio", cost.serverCpuSecondsPerGb() / reference.serverCpuSecondsPerGb())
          .expectAtMost(1.5);
    }
  }

  private FanOutFleet startFleet(int count, String name) throws IOException, InterruptedException {
    return FanOutFleet.start(count, directory == null ? null : directory.resolve(name));
  }

  private FanOutRun startClient(FanOutFleet fleet, Report report) throws IOException {
    Workload workload =
        new Workload(
            fleet.getCluster().getClientProperties(),
            applicationCount,
            seed,
            period.toMillis(),
            megabytesPerSecond * 1e6,
            jobsPerSecond);
    List<String> jvmOptions = new ArrayList<>(List.of("-Xmx2g", "-XX:MaxDirectMemorySize=3g"));
    jvmOptions.addAll(clientJvmOptions);
    return new FanOutRun(fleet, workload, jvmOptions, report);
  }
}
