package io.faro.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Operations whose caller ends a wait itself. */
class AbandonedOperationTest extends ClientTestBase {
  /** Streams of 100 bytes arrive in one batch, and those of 12,000 bytes in several. */
  @ParameterizedTest
  @CsvSource({"100, true", "100, false", "12000, true", "12000, false"})
  void failsAReadWhoseCallerHasCompletedItsFuture(int streamBytes, boolean exceptionally) {
    startCluster(3);
    commitAttempt(0, streamBytes);
    ShuffleReader reader = client.newReader(handle, newRequest(0, 4));
    CompletableFuture<Optional<BlockBatch>> batch = reader.readBatch();

    // These are the effects of orTimeout and completeOnTimeout.
    if (exceptionally) {
      batch.completeExceptionally(new TimeoutException());
    } else {
      batch.complete(Optional.empty());
    }

    awaitFailure(reader.readBatch(), Duration.ZERO, FaroException.class);
    scheduler.runFor(SECOND);
    awaitFailure(reader.readBatch(), Duration.ZERO, FaroException.class);
    assertThat(clientHost.getAllocatedBytes()).isZero();
  }

  @Test
  void abortsAnAttemptAfterAPartialWrite() {
    startCluster(3);
    MapWriter writer = client.newWriter(handle, 0);
    BlockingWriter blockingWriter =
        new BlockingWriter(
            writer,
            () -> {
              if (writer.getBufferedBytes() > 0) {
                throw new CancellationException();
              }
            });

    assertThatThrownBy(() -> blockingWriter.write(0, ByteBuffer.allocate(2 << 20)))
        .isInstanceOf(CancellationException.class);

    awaitFailure(writer.commit(), Duration.ofMinutes(1), FaroException.class);
  }

  @Test
  void checksCancellationBeforeAShortWait() {
    CompletableFuture<String> future = new CompletableFuture<>();
    future.completeOnTimeout("done", 50, TimeUnit.MILLISECONDS);

    assertThatThrownBy(
            () ->
                Blocking.await(
                    future,
                    () -> {
                      throw new CancellationException();
                    }))
        .isInstanceOf(CancellationException.class);
  }

  @Test
  void stopsACancelledSearch() {
    startCluster(3);
    commitAttempt(0, 100);
    getServer(1).stop();
    getServer(2).blocks.clear();
    CompletableFuture<long[]> search =
        client.findMissingAttempts(handle, newRequest(0, 4), Duration.ofHours(1));
    scheduler.runFor(SECOND);

    search.cancel(false);
    scheduler.runFor(SECOND);
    int locateCount = getServer(2).locateCount;
    scheduler.runFor(Duration.ofSeconds(20));

    assertThat(getServer(2).locateCount).isEqualTo(locateCount);
  }
}
