package io.faro.server;

import static io.faro.server.TestCluster.DISK_GROUP;
import static io.faro.server.TestCluster.assertFailsWith;
import static io.faro.server.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.faro.core.block.AttemptSet;
import io.faro.transport.Methods;
import io.faro.transport.proto.ErrorCode;
import io.faro.transport.proto.FetchRequest;
import io.faro.transport.proto.LocateRequest;
import io.faro.transport.proto.LocateResponse;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The progress frames without which a read times out in a long queue. */
class ReadProgressTest extends ClusterFixture {
  /** Three times the buffer, so that the first half is only on disk. */
  private static final int BLOCK_COUNT = 200;

  private TestClient otherReader;

  @BeforeEach
  void writeBlocks() {
    cluster.startServers(1);
    otherReader = cluster.connect(1);
    for (int index = 0; index < BLOCK_COUNT + 10; index++) {
      // The cache keeps a group's first blocks, and has yet to evict its very last ones.
      int attemptId = index < BLOCK_COUNT ? BLOCK_COUNT - 1 - index : index;
      otherReader.push(
          otherReader.newPush(DISK_GROUP).setSync(true), otherReader.newBlock(attemptId));
    }
  }

  @Test
  void reportsProgressToQueuedReadsOfRangesAndToThoseThatAcceptIt() {
    Runnable endDelay = cluster.getFiles(1).delayReads(Duration.ofSeconds(2));
    for (int attemptId = 2; attemptId < BLOCK_COUNT / 2; attemptId++) {
      startRead(otherReader, attemptId, true, TestClient.TIMEOUT);
    }
    waitUntil(() -> cluster.getStatus(1).waitingReadCount() > BLOCK_COUNT / 4);
    ProgressCounter otherCounter = new ProgressCounter();
    startRead(cluster.connect(1, otherCounter), 1, false, TestClient.TIMEOUT);
    ProgressCounter acceptingCounter = new ProgressCounter();
    CompletableFuture<LocateResponse> acceptingRead =
        startRead(cluster.connect(1, acceptingCounter), 0, true, TestClient.TIMEOUT);

    // A range read passes larger reads, and waits only for the disk. The lowest ids may be cached.
    ProgressCounter rangeCounter = new ProgressCounter();
    TestClient rangeReader = cluster.connect(1, rangeCounter);
    LocateRequest rangeRequest =
        rangeReader
            .newLocate()
            .setAttempts(ByteString.copyFrom(AttemptSet.of(BLOCK_COUNT / 4).encode()))
            .setMaxInlineBytes(TestClient.BLOCK_BYTES)
            .setMaxRangeBytes(1)
            .build();
    rangeReader.connection().call(Methods.LOCATE, rangeRequest, TestClient.TIMEOUT);

    waitUntil(() -> acceptingCounter.frameCount.get() >= 3 && rangeCounter.frameCount.get() >= 3);
    endDelay.run();

    assertThat(otherCounter.frameCount).hasValue(0);
    assertThat(acceptingRead).succeedsWithin(TestClient.TIMEOUT);
  }

  @Test
  void reportsNoProgressWhileADiskHangs() {
    Runnable endDelay = cluster.getFiles(1).delayReads(TestClient.TIMEOUT);
    ProgressCounter counter = new ProgressCounter();
    CompletableFuture<LocateResponse> read =
        startRead(cluster.connect(1, counter), 0, true, Duration.ofSeconds(8));
    FetchRequest emptyFetch =
        FetchRequest.newBuilder().setApplicationId(otherReader.applicationId()).build();

    waitUntil(
        () -> {
          otherReader.call(Methods.FETCH, emptyFetch);
          return read.isDone();
        });
    endDelay.run();

    assertFailsWith(ErrorCode.ERROR_CODE_TIMEOUT, () -> TestClient.await(read));
    assertThat(counter.frameCount).hasValue(0);
  }

  /** Counts the received chunks that contain the start of a progress frame. */
  private static final class ProgressCounter implements Consumer<ByteBuf> {
    private static final ByteBuf FRAME_START =
        Unpooled.wrappedBuffer(new byte[] {'F', 'R', 1, 6, 0, 1});

    final AtomicInteger frameCount = new AtomicInteger();

    @Override
    public void accept(ByteBuf bytes) {
      frameCount.addAndGet(ByteBufUtil.indexOf(FRAME_START, bytes) >= 0 ? 1 : 0);
    }
  }

  private static CompletableFuture<LocateResponse> startRead(
      TestClient client, long attemptId, boolean acceptsProgress, Duration timeout) {
    LocateRequest request =
        client
            .newLocate()
            .setAttempts(ByteString.copyFrom(AttemptSet.of(attemptId).encode()))
            .setMaxInlineBytes(TestClient.BLOCK_BYTES)
            .setAcceptsProgress(acceptsProgress)
            .build();
    return client.connection().call(Methods.LOCATE, request, timeout);
  }
}
