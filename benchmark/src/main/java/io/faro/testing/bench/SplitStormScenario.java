package io.faro.testing.bench;

import io.faro.client.ClientStatistics;
import io.faro.coordinator.raft.PeerMethods;
import io.faro.core.Address;
import io.faro.core.Hashing;
import io.faro.testing.harness.BenchCluster;
import io.faro.testing.harness.ClusterOptions;
import io.faro.testing.harness.Wave;
import io.faro.testing.load.FaroEngine;
import io.faro.testing.load.JobRecord;
import io.faro.testing.load.JobSpec;
import io.faro.testing.load.ShuffleJob;
import io.faro.testing.scenario.Report;
import io.faro.testing.scenario.Scenario;
import io.faro.transport.AdminMethods;
import io.faro.transport.Methods;
import io.faro.transport.proto.CoordinatorStatus;
import io.faro.transport.proto.Empty;
import io.faro.transport.proto.ServerStatus;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Every open map attempt loses the same server at once. */
@Command(
    name = "split-storm",
    description = {
      "Drains and restarts a server to which every one of 10,000 open map attempts is pushing.",
      "Each attempt pushes once a second. Every partition group is pinned to that server."
    })
public final class SplitStormScenario extends Scenario {
  private static final int MAPS_PER_JOB = 100;
  private static final long MAP_MILLIS = 40_000;
  private static final long SIGNAL_DELAY_MILLIS = 15_000;
  private static final long STORM_MILLIS = 5000;

  /** The requests that coordinators receive without any split, and those of this scenario. */
  private static final Set<String> ROUTINE_METHODS =
      Stream.of(
              Methods.HEARTBEAT,
              Methods.RENEW_LEASE,
              PeerMethods.APPEND_ENTRIES,
              PeerMethods.GET_PEER_STATE,
              AdminMethods.ACQUIRE_LOCK,
              AdminMethods.GET_STATUS,
              AdminMethods.GET_COUNTERS)
          .map(method -> method.name())
          .collect(Collectors.toSet());

  @Mixin private ClusterOptions clusterOptions = ClusterOptions.ofSmallProfile(20);

  @Option(names = "--jobs", description = "Each is an application with 100 map attempts.")
  private int jobCount = 100;

  @Option(names = "--clients", description = "Each job's attempts spread over all of them.")
  private int clientCount = 16;

  @Override
  protected void runScenario(Report report) throws Exception {
    try (BenchCluster cluster = clusterOptions.openCluster();
        FaroEngine engine =
            FaroEngine.open(
                cluster.getClientProperties(),
                new FaroEngine.Topology(jobCount, clientCount, clientCount))) {
      Wave wave = new Wave(cluster);
      ServerStatus drainingServer = wave.getServers().get(0);
      List<CompletableFuture<JobRecord>> runs = startJobs(cluster, engine, drainingServer);
      Thread.sleep(SIGNAL_DELAY_MILLIS);
      report.put("warm_up_max_write_redirect_s", engine.getRecorder().getMaxWriteRedirectSeconds());
      engine.getRecorder().resetLongestWaits();

      report.put(
          "connections", cluster.callServer(drainingServer, Methods.GET_LOAD).getConnectionCount());
      Map<String, Long> earlierCounts = countCoordinatorRequests(cluster);
      long earlierDriverCount = engine.sumStatistic(ClientStatistics::coordinatorRequestCount);
      wave.startDrain();
      Thread.sleep(STORM_MILLIS);
      report.put("map_attempts", engine.getRecorder().getOpenAttemptCount()).expectAtLeast(10_000);
      long driverCount =
          engine.sumStatistic(ClientStatistics::coordinatorRequestCount) - earlierDriverCount;
      wave.awaitFlush(() -> {});
      Map<String, Long> counts = countCoordinatorRequests(cluster);
      earlierCounts.forEach((method, count) -> counts.merge(method, -count, Long::sum));
      counts.values().removeIf(count -> count == 0);
      reportRequests(counts, driverCount, report);
      wave.finishRestart();

      List<JobRecord> jobs = runs.stream().map(CompletableFuture::join).toList();
      report.addJobs(jobs);
      report.addTransferStatistics(jobs, 1, 1);
    }
  }

  private List<CompletableFuture<JobRecord>> startJobs(
      BenchCluster cluster, FaroEngine engine, ServerStatus drainingServer) {
    List<ServerStatus> servers = new ArrayList<>(cluster.getStatus().getServersList());
    Random random = new Random(seed);
    List<CompletableFuture<JobRecord>> runs = new ArrayList<>();
    for (int index = 0; index < jobCount; index++) {
      Collections.shuffle(servers, random);
      Map<Integer, Integer> serverIdsByDomain = new TreeMap<>();
      serverIdsByDomain.put(drainingServer.getDomain(), drainingServer.getServerId());
      List<Integer> pinnedServerIds = new ArrayList<>(List.of(drainingServer.getServerId()));
      for (ServerStatus server : servers) {
        if (pinnedServerIds.size() < 3
            && serverIdsByDomain.putIfAbsent(server.getDomain(), server.getServerId()) == null) {
          pinnedServerIds.add(server.getServerId());
        }
      }
      JobSpec spec =
          JobSpec.ofUniform(
                  Hashing.combine(seed, index), MAPS_PER_JOB, 2, MAPS_PER_JOB * 8000L, MAPS_PER_JOB)
              .withPacing(new JobSpec.Pacing(MAP_MILLIS, 0, 0));
      ShuffleJob job = engine.registerPinnedJob(spec, List.of(pinnedServerIds));
      runs.add(JobRecord.measureJob(spec, System.nanoTime(), job.runStages()));
    }
    return runs;
  }

  /** Tasks have no channel to their driver, so a driver's only requests are to coordinators. */
  private static void reportRequests(Map<String, Long> counts, long driverCount, Report report) {
    long unexplainedDriverCount =
        Math.max(0, driverCount - counts.getOrDefault(Methods.RENEW_LEASE.name(), 0L));
    long unexplainedCoordinatorCount =
        counts.entrySet().stream()
            .filter(entry -> !ROUTINE_METHODS.contains(entry.getKey()))
            .mapToLong(Map.Entry::getValue)
            .sum();
    report
        .put("reassignment_requests", unexplainedDriverCount + unexplainedCoordinatorCount)
        .expectAtMost(0);
    report.put("driver_requests", driverCount);
    report.put("coordinator_requests", counts);
  }

  private static Map<String, Long> countCoordinatorRequests(BenchCluster cluster) {
    Map<String, Long> counts = new TreeMap<>();
    for (CoordinatorStatus coordinator : cluster.getStatus().getCoordinatorsList()) {
      cluster
          .getAdminClient()
          .callNode(
              Address.parse(coordinator.getAddress()),
              AdminMethods.GET_COUNTERS,
              Empty.getDefaultInstance())
          .getRequestCountsMap()
          .forEach((method, count) -> counts.merge(method, count, Long::sum));
    }
    return counts;
  }
}
