package io.faro.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class ReadQueueTest {
  private static final int THREAD_COUNT = 8;
  private static final int STEP_BYTES = 1 << 20;
  private static final int SMALL_BYTES = 4 << 10;

  private final Queue<Runnable> startedReads = new ArrayDeque<>();
  private final List<String> completedReads = new ArrayList<>();
  private long nowNanos;
  private long diskBytesPerSecond = 5 << 20;
  private final ReadQueue queue = new ReadQueue(() -> nowNanos, startedReads::add, THREAD_COUNT);

  @Test
  void aSmallFlowPassesTheQueuedReadsOfALargeOne() {
    submitReads("large", STEP_BYTES, 100);
    submitReads("small", SMALL_BYTES, 1);

    runReads();

    assertThat(completedReads).hasSize(101).element(3).isEqualTo("small");
  }

  @Test
  void aSmallFlowPassesManyLargeOnes() {
    for (int index = 0; index < 50; index++) {
      submitReads("large-" + index, STEP_BYTES, 4);
    }
    submitReads("small", SMALL_BYTES, 1);

    runReads();

    assertThat(completedReads).hasSize(201).element(3).isEqualTo("small");
  }

  @Test
  void newSmallFlowsDoNotStarveALargeOne() {
    for (int index = 0; index < 2 * THREAD_COUNT; index++) {
      submitReads("first-" + index, SMALL_BYTES, 1);
    }
    submitReads("large", STEP_BYTES, 1);

    for (int index = 0; index < 10_000; index++) {
      submitReads("small-" + index, SMALL_BYTES, 1);
      startedReads.remove().run();
    }

    assertThat(completedReads).contains("large");
  }

  @Test
  void theSecondPhaseOfARequestDoesNotWaitAgain() {
    submitReads("flow", 0, 100);
    queue.getExecutor("flow", 1, SMALL_BYTES, true).execute(() -> completedReads.add("blocks"));

    runReads();

    assertThat(completedReads).element(THREAD_COUNT).isEqualTo("blocks");
  }

  @Test
  void aGroupCommitCompetesWithOneStep() {
    queue.setGroupCommitActive(true);
    for (int index = 0; index < 50; index++) {
      submitReads("large-" + index, STEP_BYTES, 1);
    }
    for (int index = 0; index < 40; index++) {
      assertThat(startedReads).hasSize(1);
      startedReads.remove().run();
    }
    assertThat(queue.isCongested()).isTrue();

    queue.setGroupCommitActive(false);
    startedReads.remove().run();

    assertThat(startedReads).hasSizeGreaterThanOrEqualTo(3);
    runReads();
    assertThat(queue.isCongested()).isFalse();
  }

  @Test
  void aFastDiskUsesEveryThreadDuringAGroupCommit() {
    diskBytesPerSecond = 1 << 30;
    queue.setGroupCommitActive(true);
    submitReads("large", STEP_BYTES, 10);
    runReads();

    submitReads("large", STEP_BYTES, 10);

    assertThat(startedReads).hasSize(THREAD_COUNT);
    assertThat(queue.isCongested()).isFalse();
  }

  private void submitReads(String flow, int blockBytes, int readCount) {
    for (int index = 0; index < readCount; index++) {
      queue
          .getExecutor(flow, 1, blockBytes, false)
          .execute(
              () -> {
                nowNanos +=
                    (ReadQueue.ACCESS_COST_BYTES + blockBytes)
                        * 1_000_000_000L
                        / diskBytesPerSecond;
                completedReads.add(flow);
              });
    }
  }

  private void runReads() {
    while (!startedReads.isEmpty()) {
      startedReads.remove().run();
    }
  }
}
