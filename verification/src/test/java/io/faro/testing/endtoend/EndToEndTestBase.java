package io.faro.testing.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import io.faro.cli.local.LocalClusterSpec;
import io.faro.cli.local.LocalNode;
import io.faro.client.ClientOptions;
import io.faro.core.Durability;
import io.faro.testing.harness.BenchCluster;
import io.faro.testing.load.FaroEngine;
import io.faro.testing.load.JobData;
import io.faro.testing.load.JobOutcome;
import io.faro.testing.load.JobSpec;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** One cluster of server processes with 256 MiB buffers, shared by the tests of a class. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
abstract class EndToEndTestBase {
  BenchCluster cluster;

  int getServerCount() {
    return 3;
  }

  @BeforeAll
  void startCluster(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
      throws IOException, InterruptedException {
    Consumer<LocalClusterSpec.Builder> customizer =
        spec ->
            spec.serverCount(getServerCount())
                .dataDirectoryCount(2)
                .serverOption("buffer-size", "256m")
                .serverJvmOptions("-Xmx96m", "-XX:MaxDirectMemorySize=512m");
    cluster = BenchCluster.start(directory, customizer);
  }

  @BeforeEach
  void releaseServers() throws IOException, InterruptedException {
    getServers().forEach(LocalNode::release);
    cluster.getLocalCluster().awaitServing();
  }

  @AfterAll
  void stopCluster() {
    cluster.close();
  }

  List<LocalNode> getServers() {
    return cluster.getLocalCluster().getServers();
  }

  /** Sends SIGTERM to every server, and keeps them down until {@link #releaseServers}. */
  void terminateAndHoldServers() {
    getServers().forEach(LocalNode::hold);
    cluster.terminateServers(getServers());
  }

  FaroEngine openEngine(Durability durability) {
    Map<String, String> properties = cluster.getClientProperties();
    properties.put(ClientOptions.DURABILITY.key(), durability.name());
    return FaroEngine.open(properties, new FaroEngine.Topology(1, 2, 2));
  }

  /** Returns a skewed job in which half of the maps leave an uncommitted attempt behind. */
  static JobSpec createJob(long seed, long byteCount) {
    return JobSpec.ofUniform(seed, 16, 24, byteCount, 8)
        .withSkew(new JobSpec.Skew(0.8, 0))
        .withExtraAttempts(new JobSpec.ExtraAttempts(0.25, 0.25));
  }

  static void assertCorrect(JobSpec job, CompletableFuture<JobOutcome> run) {
    JobOutcome outcome = run.join();
    assertThat(outcome.wrongAnswerCount()).isZero();
    assertThat(outcome.byteCount()).isEqualTo(new JobData(job).getByteCount());
  }
}
