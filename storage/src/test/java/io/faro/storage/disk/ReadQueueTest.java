package io.faro.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.faro.core.runtime.SystemPlatform;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ReadQueueTest {
  private final SystemPlatform platform = new SystemPlatform();
  private final Queue<Runnable> startedReads = new ArrayDeque<>();
  private final List<String> completedReads = new ArrayList<>();
  private final ReadQueue queue = new ReadQueue(platform, startedReads::add, 4);

  @AfterEach
  void closePlatform() {
    platform.close();
  }

  @Test
  void aSmallFlowPassesTheQueuedReadsOfALargeOne() {
    for (int index = 0; index < 100; index++) {
      submitRead("large", false, "large");
    }
    submitRead("small", false, "small");

    runReads();

    assertThat(completedReads).hasSize(101).element(4).isEqualTo("small");
  }

  @Test
  void theSecondStepOfARequestDoesNotWaitAgain() {
    for (int index = 0; index < 100; index++) {
      submitRead("flow", false, "index");
    }
    submitRead("flow", true, "blocks");

    runReads();

    assertThat(completedReads).element(4).isEqualTo("blocks");
  }

  private void submitRead(String flow, boolean continuation, String name) {
    queue.getExecutor(flow, continuation).execute(() -> completedReads.add(name));
  }

  private void runReads() {
    while (!startedReads.isEmpty()) {
      startedReads.remove().run();
    }
  }
}
