package io.faro.flink.jobs;

import static io.faro.flink.jobs.FlinkEnvironment.listApplications;
import static io.faro.flink.jobs.SubmittedJob.allowRestarts;
import static io.faro.flink.jobs.SubmittedJob.merge;
import static io.faro.flink.jobs.SubmittedJob.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.faro.cli.local.LocalCluster;
import io.faro.cli.local.LocalNode;
import io.faro.cli.local.PortReservations;
import io.faro.testing.flink.FlinkCluster;
import io.faro.testing.flink.FlinkSetup;
import io.faro.testing.harness.Nodes;
import io.faro.testing.support.Processes;
import io.faro.transport.proto.ApplicationState;
import io.faro.transport.proto.ApplicationStatus;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** Tests that each need a JobManager with other settings. */
@ForEachFlinkRelease
class FlinkJobManagerIT {
  private static final Map<String, String> SHORT_LEASE = Map.of("lease-timeout", "10s");
  private static final Class<? extends FlinkJob> JOB = TestJobs.Aggregation.class;

  private final FlinkEnvironment environment;
  private final Barrier barrier;
  private final Map<String, String> barrierSetting;

  FlinkJobManagerIT(FlinkEnvironment environment) throws Exception {
    this.environment = environment;
    this.barrier = environment.createBarrier();
    this.barrierSetting = Map.of(TestJobs.BARRIER, barrier.directory().toString());
  }

  @Test
  void failoverRerunsTheJobAndLeaksNothing() throws Exception {
    try (LocalCluster faro = environment.startFaro(SHORT_LEASE);
        PortReservations ports = new PortReservations()) {
      int zooKeeperPort = ports.reserveAddress().port();
      FlinkSetup setup =
          createSetup(faro)
              .setOption("high-availability.type", "zookeeper")
              .setOption("high-availability.zookeeper.quorum", "127.0.0.1:" + zooKeeperPort)
              .setOption("high-availability.zookeeper.client.session-timeout", "10000")
              .setOption("high-availability.zookeeper.client.retry-wait", "500")
              .setOption(
                  "high-availability.zookeeper.client.tolerate-suspended-connections", "true")
              .setOption(
                  "high-availability.storageDir", environment.createDirectory().toUri().toString());
      try (FlinkCluster flink = new FlinkCluster(setup, environment.createLogDirectory())) {
        startZooKeeper(flink, zooKeeperPort);
        flink.startMissingProcesses();
        Map<String, String> retries =
            merge(allowRestarts(100), Map.of("rest.retry.max-attempts", "2000"));
        SubmittedJob job = new SubmittedJob(flink, JOB, merge(barrierSetting, retries));
        job.awaitArrivals(barrier, FlinkEnvironment.SLOT_COUNT);
        flink.killProcess(FlinkCluster.JOB_MANAGER);
        flink.startMissingProcesses();
        barrier.open();

        assertThat(job.getResult()).isEqualTo(environment.getExpectedResult(JOB, Map.of()));
        assertReplacedApplication(faro, job);
      }
    }
  }

  private void startZooKeeper(FlinkCluster flink, int port) throws Exception {
    Path directory = environment.createDirectory();
    Path configuration =
        Files.write(
            directory.resolve("zoo.cfg"),
            List.of(
                "dataDir=" + directory,
                "clientPortAddress=127.0.0.1",
                "clientPort=" + port,
                "admin.enableServer=false"));
    flink.startProcess(
        "zookeeper",
        "-Xmx256m",
        "org.apache.flink.shaded.zookeeper3.org.apache.zookeeper.server.ZooKeeperServerMain",
        configuration.toString());
  }

  @Test
  void recomputesResultsAfterTheLeaseHasExpired() throws Exception {
    try (LocalCluster faro = environment.startFaro(SHORT_LEASE);
        FlinkCluster flink = environment.startFlink(createSetup(faro))) {
      SubmittedJob job = new SubmittedJob(flink, JOB, merge(barrierSetting, allowRestarts(100)));
      job.awaitArrivals(barrier, FlinkEnvironment.SLOT_COUNT);
      Process jobManager = flink.getProcess(FlinkCluster.JOB_MANAGER);
      Processes.sendSignal(jobManager, "STOP");
      waitUntil("the lease's expiry", () -> hasNoRunningApplication(faro, job));
      waitUntil("the deletion of all data", () -> FlinkEnvironment.sumStoredBytes(faro) == 0);
      Processes.sendSignal(jobManager, "CONT");
      barrier.open();

      assertThat(job.getResult()).isEqualTo(environment.getExpectedResult(JOB, Map.of()));
      assertReplacedApplication(faro, job);
    }
  }

  @Test
  void shutdownEndsTheApplicationWhenTheCoordinatorsReturn() throws Exception {
    try (LocalCluster faro = environment.startFaro(Map.of());
        FlinkCluster flink = environment.startFlink(createSetup(faro))) {
      SubmittedJob job = new SubmittedJob(flink, JOB, barrierSetting);
      job.awaitArrivals(barrier, FlinkEnvironment.SLOT_COUNT);
      faro.getCoordinators().forEach(Nodes::killAndHold);
      barrier.open();
      job.getResult();
      Process jobManager = flink.getProcess(FlinkCluster.JOB_MANAGER);
      flink.requestShutdown();

      assertThat(jobManager.waitFor(8, TimeUnit.SECONDS)).isFalse();
      faro.getCoordinators().forEach(LocalNode::release);
      jobManager.waitFor();
      assertThat(listApplications(faro, job))
          .extracting(ApplicationStatus::getState)
          .containsExactly(ApplicationState.APPLICATION_STATE_ENDED);
    }
  }

  private static boolean hasNoRunningApplication(LocalCluster faro, SubmittedJob job) {
    return listApplications(faro, job).stream()
        .map(ApplicationStatus::getState)
        .noneMatch(ApplicationState.APPLICATION_STATE_RUNNING::equals);
  }

  private static void assertReplacedApplication(LocalCluster faro, SubmittedJob job)
      throws Exception {
    waitUntil("the end of all applications", () -> hasNoRunningApplication(faro, job));
    assertThat(listApplications(faro, job))
        .extracting(ApplicationStatus::getState)
        .contains(
            ApplicationState.APPLICATION_STATE_EXPIRED, ApplicationState.APPLICATION_STATE_ENDED);
    waitUntil("the deletion of all data", () -> FlinkEnvironment.sumStoredBytes(faro) == 0);
  }

  /** This cluster also has internal TLS, and another codec. */
  @Test
  void readsOnlyTheWinnerOfSpeculativeAttempts() throws Exception {
    FlinkSetup setup =
        enableTls(createSetup(environment.getFaro()))
            .setOption("taskmanager.network.compression.codec", "ZSTD")
            .setOption("execution.batch.speculative.enabled", "true")
            .setOption("execution.batch.speculative.block-slow-node-duration", "0 s")
            .setOption("slow-task-detector.check-interval", "100 ms")
            .setOption("slow-task-detector.execution-time.baseline-lower-bound", "3 s")
            .setOption("slow-task-detector.execution-time.baseline-ratio", "0.5");
    try (FlinkCluster flink = environment.startFlink(setup)) {
      // The barrier stays closed, so only a speculative attempt can finish the job.
      SubmittedJob job = new SubmittedJob(flink, TestJobs.Straggler.class, barrierSetting);
      assertThat(job.getResult())
          .isEqualTo(environment.getExpectedResult(TestJobs.Straggler.class, Map.of()));
      assertThat(job.listAttemptNumbers("Map")).anyMatch(number -> number > 0);
    }
  }

  private FlinkSetup enableTls(FlinkSetup setup) throws Exception {
    String keyStore = environment.createDirectory().resolve("internal.p12").toString();
    Process keytool =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "keytool").toString(),
                "-genkeypair",
                "-keyalg",
                "RSA",
                "-dname",
                "CN=flink",
                "-storepass",
                "password",
                "-keystore",
                keyStore)
            .start();
    assertThat(keytool.waitFor()).isZero();
    String prefix = "security.ssl.internal.";
    for (String store : List.of("keystore", "truststore")) {
      setup.setOption(prefix + store, keyStore).setOption(prefix + store + "-password", "password");
    }
    return setup
        .setOption(prefix + "key-password", "password")
        .setOption(prefix + "enabled", "true")
        .setOption("security.ssl.algorithms", "TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256");
  }

  @Test
  void refusesToStartWithoutItsSettings() throws Exception {
    FlinkSetup setup = environment.createSetup().addFaroPlugin(Map.of());
    try (FlinkCluster flink = new FlinkCluster(setup, environment.createLogDirectory())) {
      assertThatThrownBy(flink::startMissingProcesses).hasMessageContaining("has exited");
      assertThat(flink.getLogFile(FlinkCluster.JOB_MANAGER))
          .content()
          .contains("faro.coordinators: HOST:PORT", "faro.credential-file: FILE");
    }
  }

  @Test
  void runsOnlyStreamingJobsWithoutCoordinators() throws Exception {
    try (PortReservations ports = new PortReservations();
        FlinkCluster flink =
            environment.startFlink(
                createSetup(environment.getFaro())
                    .setOption("faro.coordinators", ports.reserveAddress().toString())
                    .setOption("faro.request-timeout", "1s"))) {
      assertThatThrownBy(new SubmittedJob(flink, JOB, Map.of())::getResult)
          .hasStackTraceContaining("Check faro.coordinators");
      SubmittedJob streaming =
          new SubmittedJob(
              flink, TestJobs.Pipeline.class, Map.of("execution.runtime-mode", "STREAMING"));
      assertThat(streaming.getResult()).containsEntry("ids count", (long) TestJobs.ROW_COUNT);
    }
  }

  private FlinkSetup createSetup(LocalCluster faro) throws Exception {
    return environment.createSetup().addFaroPlugin(faro.getClientProperties());
  }
}
