package io.faro.testing.endtoend;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.faro.cli.local.LocalNode;
import io.faro.core.Durability;
import io.faro.testing.load.FaroEngine;
import io.faro.testing.load.JobSpec;
import io.faro.transport.proto.DiskReport;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A shuffle that is much larger than the servers' memory. It needs 11 GB of free disk. */
class LargeShuffleIT extends EndToEndTestBase {
  private static final int SERVER_COUNT = 2;
  private static final long FLEET_BUFFER_BYTES = SERVER_COUNT * (256L << 20);

  @Override
  int getServerCount() {
    return SERVER_COUNT;
  }

  @Test
  void shufflesTenTimesTheFleetBufferWithBoundedHeap() {
    try (FaroEngine engine = openEngine(Durability.REPLICATED)) {
      // Block sizes vary at random, so the total can be slightly below the nominal size.
      JobSpec job = JobSpec.ofUniform(1, 200, 200, FLEET_BUFFER_BYTES * 101 / 10, 8);

      assertCorrect(job, engine.runJob(job));

      // A server that exceeds its 96 MiB heap exits, and its supervisor starts it again.
      assertThat(getServers()).extracting(LocalNode::getStartCount).containsOnly(1);
      await().atMost(Duration.ofMinutes(2)).until(() -> sumStoredBytes() < FLEET_BUFFER_BYTES);
    }
  }

  private long sumStoredBytes() {
    return cluster.getServerLoads().stream()
        .flatMap(load -> load.getDisksList().stream())
        .mapToLong(DiskReport::getStoredBytes)
        .sum();
  }
}
