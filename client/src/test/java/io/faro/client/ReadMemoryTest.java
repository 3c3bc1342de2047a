package io.faro.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The memory that all reads of a client share. */
class ReadMemoryTest extends ClientTestBase {
  private static final long TOTAL_BYTES = 2 * READ_BUFFER_BYTES;

  @Test
  void idleReadersStayWithinTheTotalAndBlockNoOtherRead() {
    startCluster(3);
    commitAttempt(0, 12_000);
    List<RecordedRead> idleReads =
        IntStream.range(0, 50)
            .mapToObj(index -> new RecordedRead(client.newReader(handle, newRequest(0, 4))))
            .toList();
    scheduler.runFor(Duration.ofMinutes(3));
    assertThat(clientHost.getAllocatedBytes()).isBetween(READ_BUFFER_BYTES, TOTAL_BYTES);

    assertComplete(startRead(client), Duration.ofSeconds(2));

    idleReads.forEach(RecordedRead::readToEnd);
    idleReads.forEach(read -> assertComplete(read, Duration.ofSeconds(5)));
    assertThat(client.getStatistics().maxReadWait()).isZero();
  }

  @Test
  void aReadBeyondTheTotalGetsManySmallStreamsInEachBatch() {
    List<Optional<BlockBatch>> heldBatches = new ArrayList<>();
    startCluster(3);
    commitAttempt(0, 12_000);
    IntStream.range(0, 50)
        .forEach(
            index ->
                client
                    .newReader(handle, newRequest(0, 4))
                    .readBatch()
                    .thenAccept(heldBatches::add));
    commits.clear();
    IntStream.range(1, 21).forEach(attemptId -> commitAttempt(attemptId, 10));
    RecordedRead read = new RecordedRead(client.newReader(handle, newRequest(0, 4)));

    int batchCount = 0;
    for (; !read.result.isDone(); batchCount++) {
      await(read.readOneBatch(), SECOND);
    }

    assertComplete(read, Duration.ZERO);
    assertThat(batchCount).isLessThan(10);
    heldBatches.forEach(batch -> batch.orElseThrow().close());
  }

  @Test
  void closedAndFailedReadsReturnTheirMemory() {
    startCluster(3);
    commitAttempt(0, 12_000);
    for (int index = 0; index < 100; index++) {
      ShuffleReader reader = client.newReader(handle, newRequest(0, 4));
      scheduler.runFor(Duration.ofMillis(index % 20));
      if (index % 7 == 0) {
        network.resetConnections(getServer(1).host);
      }
      reader.close();
    }
    scheduler.runFor(SECOND);
    assertThat(clientHost.getAllocatedBytes()).isZero();

    client.newReader(handle, newRequest(0, 4));
    client.newReader(handle, newRequest(0, 4));
    scheduler.runFor(SECOND);

    assertThat(clientHost.getAllocatedBytes()).as("prefetched").isGreaterThan(READ_BUFFER_BYTES);
  }

  @Override
  ClientSettings getSettings() {
    ClientSettings settings = super.getSettings();
    return new ClientSettings(
        settings.writeBufferBytes(),
        settings.readBufferBytes(),
        TOTAL_BYTES,
        settings.maxPushBytes(),
        settings.writeTimeout(),
        settings.readTimeout(),
        settings.requestTimeout(),
        settings.replication());
  }
}
