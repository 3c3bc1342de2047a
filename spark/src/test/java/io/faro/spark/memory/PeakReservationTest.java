package io.faro.spark.memory;

import static org.apache.spark.memory.MemoryMode.ON_HEAP;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.spark.SparkConf;
import org.apache.spark.TaskKilledException;
import org.apache.spark.memory.MemoryManager;
import org.apache.spark.memory.UnifiedMemoryManager;
import org.junit.jupiter.api.Test;

class PeakReservationTest {
  private static final long POOL_BYTES = 1000;
  private static final long TASK_ID = 1;
  private static final long OTHER_TASK_ID = 2;
  private static final Duration LONG_TIMEOUT = Duration.ofMinutes(1);

  private final MemoryManager manager =
      new UnifiedMemoryManager(new SparkConf(false), POOL_BYTES, 0, 1);
  private final TaskPool pool = new TaskPool(manager, ON_HEAP, TASK_ID);

  @Test
  void reservesMoreThanTheFairShareAndKeepsItAcrossSpills() throws Exception {
    manager.acquireExecutionMemory(100, OTHER_TASK_ID, ON_HEAP);
    reserveMemory(900, LONG_TIMEOUT, () -> {});

    assertThat(pool.acquireMemory(900)).isEqualTo(900);
    pool.releaseMemory(900);
    assertThat(manager.executionMemoryUsed()).isEqualTo(POOL_BYTES);
    assertThat(pool.acquireMemory(800)).isEqualTo(800);
    pool.cancelReservation();
    assertThat(manager.getExecutionMemoryUsageForTask(TASK_ID)).isEqualTo(800);
    pool.releaseMemory(800);
    assertThat(manager.getExecutionMemoryUsageForTask(TASK_ID)).isZero();
  }

  @Test
  void overcommitsASmallRemainder() throws Exception {
    manager.acquireExecutionMemory(10, OTHER_TASK_ID, ON_HEAP);
    reserveMemory(POOL_BYTES, LONG_TIMEOUT, PeakReservationTest::killTask);

    assertThat(pool.acquireMemory(POOL_BYTES)).isEqualTo(POOL_BYTES);
    pool.releaseMemory(POOL_BYTES);
    pool.cancelReservation();
    assertThat(manager.executionMemoryUsed()).isEqualTo(10);
  }

  @Test
  void holdsNothingWhileItWaits() throws Exception {
    manager.acquireExecutionMemory(500, OTHER_TASK_ID, ON_HEAP);
    AtomicInteger checkCount = new AtomicInteger();
    reserveMemory(
        900,
        LONG_TIMEOUT,
        () -> {
          assertThat(manager.getExecutionMemoryUsageForTask(TASK_ID)).isZero();
          if (checkCount.incrementAndGet() == 3) {
            manager.releaseAllExecutionMemoryForTask(OTHER_TASK_ID);
          }
        });
    assertThat(checkCount).hasValue(3);
    assertThat(manager.getExecutionMemoryUsageForTask(TASK_ID)).isEqualTo(900);
  }

  @Test
  void takesTheFreeMemoryAfterTheTimeout() throws Exception {
    manager.acquireExecutionMemory(300, OTHER_TASK_ID, ON_HEAP);
    reserveMemory(900, Duration.ZERO, () -> {});
    assertThat(manager.getExecutionMemoryUsageForTask(TASK_ID)).isEqualTo(700);
  }

  @Test
  void doesNotWaitForMoreThanTheExecutorHas() throws Exception {
    reserveMemory(2 * POOL_BYTES, LONG_TIMEOUT, PeakReservationTest::killTask);
    assertThat(manager.getExecutionMemoryUsageForTask(TASK_ID)).isEqualTo(POOL_BYTES);
  }

  @Test
  void killedTaskStopsWaiting() {
    manager.acquireExecutionMemory(500, OTHER_TASK_ID, ON_HEAP);
    assertThatThrownBy(() -> reserveMemory(900, LONG_TIMEOUT, PeakReservationTest::killTask))
        .isInstanceOf(TaskKilledException.class);
    assertThat(manager.executionMemoryUsed()).isEqualTo(500);
  }

  @Test
  void killedTaskStopsWaitingBehindAnother() throws Exception {
    manager.acquireExecutionMemory(500, OTHER_TASK_ID, ON_HEAP);
    CountDownLatch firstWaits = new CountDownLatch(1);
    FutureTask<Void> first =
        new FutureTask<>(
            () -> {
              reserveMemory(900, LONG_TIMEOUT, firstWaits::countDown);
              return null;
            });
    new Thread(first).start();
    firstWaits.await();
    try {
      assertThatThrownBy(
              () -> reserveMemory(100, Duration.ofSeconds(5), PeakReservationTest::killTask))
          .isInstanceOf(TaskKilledException.class);
    } finally {
      manager.releaseAllExecutionMemoryForTask(OTHER_TASK_ID);
      first.get();
    }
  }

  private static void killTask() {
    throw new TaskKilledException();
  }

  private void reserveMemory(long peakBytes, Duration timeout, Runnable cancellationCheck)
      throws InterruptedException {
    new PeakReservation(
            manager,
            Map.of(ON_HEAP, pool),
            new MemoryGrants(1, peakBytes, 0, new TreeMap<>()),
            null)
        .reserveMemory(timeout, cancellationCheck);
  }
}
