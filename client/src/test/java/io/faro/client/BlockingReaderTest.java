package io.faro.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class BlockingReaderTest {
  private final Deque<CompletableFuture<Optional<BlockBatch>>> batches = new ArrayDeque<>();
  private final ShuffleReader source =
      new ShuffleReader() {
        @Override
        public CompletableFuture<Optional<BlockBatch>> readBatch() {
          return batches.isEmpty()
              ? CompletableFuture.completedFuture(Optional.empty())
              : batches.remove();
        }

        @Override
        public void close() {}
      };
  private int openBatchCount;
  private Runnable onPayloadAccess = () -> {};

  @Test
  void endsEachStreamAtItsLastBlockAndSkipsUnreadBytes() throws IOException {
    addBlock(1, "ab", false);
    addBlock(1, "c", false);
    addBlock(1, "", true);
    addBlock(2, "skipped", false);
    addBlock(2, "too", true);
    addBlock(3, "d", true);
    addBlock(4, "e", true);
    try (BlockingReader reader = new BlockingReader(source)) {
      assertThat(reader.nextStream()).isTrue();
      assertThat(reader.openStream()).hasContent("abc");
      assertThat(reader.nextStream()).isTrue();
      assertThat(reader.nextStream()).isTrue();
      assertThat(reader.getAttemptId()).isEqualTo(3);
      assertThat(reader.openConcatenatedStreams()).hasContent("de");
      assertThat(reader.nextStream()).isFalse();
    }
    assertThat(openBatchCount).isZero();
  }

  @Test
  void repeatsAFailureInsteadOfEndingTheStream() throws IOException {
    FaroException failure = new FaroException("lost");
    addBlock(1, "a", true);
    batches.add(CompletableFuture.failedFuture(failure));
    BlockingReader reader = new BlockingReader(source);
    InputStream input = reader.openConcatenatedStreams();

    assertThat(input.read()).isEqualTo('a');
    assertThatThrownBy(input::read).isSameAs(failure);
    assertThatThrownBy(input::read).isSameAs(failure);
    reader.close();
    assertThatThrownBy(input::read).hasMessageContaining("closed");
  }

  @Test
  void anInterruptEndsTheWaitAndLosesNoBatch() throws IOException {
    CompletableFuture<Optional<BlockBatch>> pending = new CompletableFuture<>();
    batches.add(pending);
    InputStream input = new BlockingReader(source).openConcatenatedStreams();
    Thread.currentThread().interrupt();
    assertThatThrownBy(input::read).isInstanceOf(InterruptedIOException.class);
    assertThat(Thread.interrupted()).isTrue();

    pending.complete(Optional.of(new SingleBlock(1, "a", true)));
    assertThat(input).hasContent("a");
  }

  @Test
  void theCancellationCheckEndsTheWaitAndALateBatchIsFreed() {
    CompletableFuture<Optional<BlockBatch>> pending = new CompletableFuture<>();
    batches.add(pending);
    try (BlockingReader reader =
        new BlockingReader(
            source,
            () -> {
              throw new CancellationException("killed");
            })) {
      assertThatThrownBy(reader::nextStream).hasMessage("killed");
    }
    pending.complete(Optional.of(new SingleBlock(1, "a", true)));
    assertThat(openBatchCount).isZero();
  }

  @Test
  void aCloseFromAnotherThreadFreesNoBatchThatIsInUse() throws Exception {
    addBlock(1, "ab", true);
    BlockingReader reader = new BlockingReader(source);
    Thread closer = new Thread(reader::close);
    AtomicInteger openCountDuringUse = new AtomicInteger();
    onPayloadAccess =
        () -> {
          closer.start();
          await().until(() -> closer.getState() != Thread.State.RUNNABLE);
          openCountDuringUse.set(openBatchCount);
        };
    InputStream input = reader.openConcatenatedStreams();

    assertThat(input.read()).isEqualTo('a');
    closer.join();

    assertThat(openCountDuringUse).hasValue(1);
    assertThat(openBatchCount).isZero();
    assertThatThrownBy(input::read).hasMessageContaining("closed");
  }

  @Test
  void aCloseDuringAWaitFreesTheAwaitedBatchOnce() throws Exception {
    CompletableFuture<Optional<BlockBatch>> pending = new CompletableFuture<>();
    batches.add(pending);
    BlockingReader reader = new BlockingReader(source);
    FutureTask<Boolean> read = new FutureTask<>(reader::nextStream);
    Thread readingThread = new Thread(read);
    readingThread.start();
    await().until(() -> readingThread.getState() == Thread.State.TIMED_WAITING);

    reader.close();
    pending.complete(Optional.of(new SingleBlock(1, "a", true)));

    assertThatThrownBy(read::get).hasMessageContaining("closed");
    assertThat(openBatchCount).isZero();
  }

  private void addBlock(long attemptId, String payload, boolean last) {
    batches.add(
        CompletableFuture.completedFuture(Optional.of(new SingleBlock(attemptId, payload, last))));
  }

  private final class SingleBlock implements BlockBatch {
    private final long attemptId;
    private final String payload;
    private final boolean last;
    private int moveCount;

    SingleBlock(long attemptId, String payload, boolean last) {
      this.attemptId = attemptId;
      this.payload = payload;
      this.last = last;
      openBatchCount++;
    }

    @Override
    public boolean nextBlock() {
      return moveCount++ == 0;
    }

    @Override
    public long getAttemptId() {
      return attemptId;
    }

    @Override
    public int getPartition() {
      return 0;
    }

    @Override
    public int getSequence() {
      return 0;
    }

    @Override
    public boolean isLast() {
      return last;
    }

    @Override
    public ByteBuffer getPayload() {
      onPayloadAccess.run();
      return UTF_8.encode(payload);
    }

    @Override
    public void close() {
      openBatchCount--;
    }
  }
}
