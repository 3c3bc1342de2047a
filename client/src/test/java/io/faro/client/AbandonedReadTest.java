package io.faro.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Readers of which a task takes the first record, and which stay open until the task ends. */
class AbandonedReadTest extends ClientTestBase {
  private static final long TOTAL_BYTES = 1 << 20;
  private static final int READER_COUNT = 20;

  @Test
  void holdsOneBlockForEachReaderBeyondTheTotal() {
    startCluster(2);
    await(startAttempt(0, 1 << 20), Duration.ofMinutes(1));
    List<BlockBatch> batches = new ArrayList<>();

    for (int count = 0; count < READER_COUNT; count++) {
      ShuffleReader reader = client.newReader(handle, newRequest(0, 1));
      batches.add(await(reader.readBatch(), Duration.ofMinutes(1)).orElseThrow());
    }

    assertThat(clientHost.getAllocatedBytes())
        .isLessThan(2 * TOTAL_BYTES + READER_COUNT * (129 << 10));
    batches.forEach(BlockBatch::close);
  }

  @Override
  ClientSettings getSettings() {
    ClientSettings defaults = ClientSettings.DEFAULTS;
    return new ClientSettings(
        defaults.writeBufferBytes(),
        defaults.readBufferBytes(),
        TOTAL_BYTES,
        defaults.maxPushBytes(),
        defaults.writeTimeout(),
        defaults.readTimeout(),
        defaults.requestTimeout(),
        defaults.replication());
  }
}
