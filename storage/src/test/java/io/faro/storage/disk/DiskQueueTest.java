package io.faro.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.faro.core.ShuffleKey;
import io.faro.core.TenantTable;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A disk that runs the started steps in order. Applications from 1,000 belong to tenant 1. */
class DiskQueueTest {
  private static final int STEP_BYTES = 256 << 10;
  private static final int SMALL_BYTES = 4 << 10;
  private static final long OTHER_TENANT_ID = 1;
  private static final long OTHER_APPLICATION_ID = 1000;

  private final TenantTable tenants = new TenantTable();
  private final Queue<Runnable> startedSteps = new ArrayDeque<>();
  private final List<String> completedSteps = new ArrayList<>();
  private long nowNanos;
  private long diskBytesPerSecond = 5 << 20;
  private final DiskQueue queue =
      new DiskQueue(() -> nowNanos, tenants, startedSteps::add, startedSteps::add);

  DiskQueueTest() {
    tenants.addApplication(OTHER_APPLICATION_ID, OTHER_TENANT_ID);
  }

  @Test
  void aSmallShufflePassesTheQueuedReadsOfALargeOne() {
    submitReads("large", new ShuffleKey(1, 0), STEP_BYTES, 100);
    submitReads("small", new ShuffleKey(1, 1), SMALL_BYTES, 1);

    runAllSteps();

    assertThat(completedSteps).hasSize(101).element(1).isEqualTo("small");
  }

  @Test
  void aSmallApplicationPassesManyLargeOnes() {
    for (int index = 0; index < 50; index++) {
      submitReads("large", new ShuffleKey(index, 0), STEP_BYTES, 16);
    }
    submitReads("small", new ShuffleKey(50, 0), SMALL_BYTES, 1);

    runAllSteps();

    assertThat(completedSteps).hasSize(801).element(1).isEqualTo("small");
  }

  @Test
  void newSmallApplicationsDoNotStarveALargeOne() {
    for (int index = 0; index < 16; index++) {
      submitReads("first", new ShuffleKey(2000 + index, 0), SMALL_BYTES, 1);
    }
    submitReads("large", new ShuffleKey(1, 0), 1 << 20, 1);

    for (int index = 0; index < 10_000; index++) {
      submitReads("small", new ShuffleKey(3000 + index, 0), SMALL_BYTES, 1);
      runSteps(1);
    }

    assertThat(completedSteps).contains("large");
  }

  @Test
  void theSecondPhaseOfARequestDoesNotWaitAgain() {
    ShuffleKey shuffle = new ShuffleKey(1, 0);
    submitReads("index", shuffle, 0, 100);
    int startedCount = startedSteps.size();
    queue
        .getReadExecutor(shuffle, 1, SMALL_BYTES, true)
        .execute(() -> completedSteps.add("blocks"));

    runAllSteps();

    assertThat(completedSteps).element(startedCount).isEqualTo("blocks");
  }

  @ParameterizedTest
  @CsvSource({
    "SYNC,NORMAL,0.5",
    "BACKGROUND,NORMAL,0.5",
    "BACKGROUND,DEFERRABLE,0.111",
    "BACKGROUND,BLOCKING,0.667",
    "BACKGROUND,STOP,0.5",
    "RELOCATION,MAINTENANCE,0.2"
  })
  void aWriteGetsItsShareBesideTheReadsOfManyApplications(
      WriteKind kind, WritePriority priority, double expectedShare) {
    for (int index = 0; index < 50; index++) {
      repeatReads("read", index, 4);
    }
    repeatWrite("write", new WriteLane(kind, 0), priority, 60);

    assertThat(measureShare("write")).isCloseTo(expectedShare, within(0.02));
  }

  @Test
  void aPlannedStopGetsHalfBesideATenantOfAnyWeight() {
    tenants.setWeights(Map.of(OTHER_TENANT_ID, 100));
    repeatReads("read", OTHER_APPLICATION_ID, 20);
    repeatWrite("write", new WriteLane(WriteKind.BACKGROUND, 0), WritePriority.STOP, 1);

    assertThat(measureShare("write")).isCloseTo(0.5, within(0.02));
  }

  /** On the fast disk, the two writes in progress are far fewer than the reads. */
  @ParameterizedTest
  @ValueSource(longs = {5 << 20, 100 << 20})
  void aWriterOfWeightThreeGetsThreeQuartersBesideManyReaders(long bytesPerSecond) {
    diskBytesPerSecond = bytesPerSecond;
    tenants.setWeights(Map.of(OTHER_TENANT_ID, 3));
    for (int index = 0; index < 200; index++) {
      repeatReads("read", index, 2);
    }
    WriteLane lane = new WriteLane(WriteKind.BACKGROUND, OTHER_TENANT_ID);
    repeatWrite("write", lane, WritePriority.NORMAL, OTHER_APPLICATION_ID);
    repeatWrite("write", lane, WritePriority.NORMAL, OTHER_APPLICATION_ID);

    assertThat(measureShare("write")).isCloseTo(0.75, within(0.02));
  }

  @ParameterizedTest
  @ValueSource(longs = {2, OTHER_APPLICATION_ID})
  void aSmallJobWaitsOnlyForTheStepInProgress(long victimId) {
    repeatReads("aggressor", 1, 100);
    repeatWrite("aggressor", new WriteLane(WriteKind.BACKGROUND, 0), WritePriority.NORMAL, 1);
    runSteps(400);
    completedSteps.clear();

    submitReads("victim", new ShuffleKey(victimId, 0), 64 << 10, 6);

    assertThat(startedSteps).as("the victim's first read starts at once").hasSizeGreaterThan(1);
    runSteps(7);
    assertThat(Collections.frequency(completedSteps, "victim")).isEqualTo(6);
  }

  @Test
  void aSmallJobPassesAPlannedStopWhileItsTenantSaturatesTheDisk() {
    repeatReads("aggressor", 1, 100);
    repeatWrite("stop", new WriteLane(WriteKind.BACKGROUND, 0), WritePriority.STOP, 1);
    runSteps(400);
    completedSteps.clear();

    submitReads("victim", new ShuffleKey(2, 0), 64 << 10, 6);

    runSteps(7);
    assertThat(Collections.frequency(completedSteps, "victim")).isEqualTo(6);
  }

  @Test
  void aTenantsDeferrableWritesDoNotDelayItsNextSmallJob() {
    repeatWrite("aggressor", new WriteLane(WriteKind.BACKGROUND, 0), WritePriority.BLOCKING, 1);
    WriteLane lane = new WriteLane(WriteKind.BACKGROUND, OTHER_TENANT_ID);
    repeatWrite("flush", lane, WritePriority.DEFERRABLE, OTHER_APPLICATION_ID);
    runSteps(400);
    completedSteps.clear();

    submitReads("victim", new ShuffleKey(OTHER_APPLICATION_ID, 0), 128 << 10, 6);

    runSteps(8);
    assertThat(Collections.frequency(completedSteps, "victim")).isEqualTo(6);
  }

  /** The flush has charged the victim with more than half of the aggressor's usage. */
  @Test
  void aSmallJobPassesItsTenantsFlushOfItsOwnBlocks() {
    repeatReads("aggressor", 1, 100);
    repeatWrite("flush", new WriteLane(WriteKind.BACKGROUND, 0), WritePriority.BLOCKING, 1);
    repeatWrite("flush", new WriteLane(WriteKind.BACKGROUND, 0), WritePriority.BLOCKING, 2);
    runSteps(400);
    completedSteps.clear();

    submitReads("victim", new ShuffleKey(2, 0), 128 << 10, 6);

    runSteps(7);
    assertThat(Collections.frequency(completedSteps, "victim")).isEqualTo(6);
  }

  @Test
  void aSmallJobPassesBothTenantsWhileItsWriteBehindUsesUpItsShare() {
    repeatReads("aggressor", 1, 100);
    WriteLane lane = new WriteLane(WriteKind.BACKGROUND, OTHER_TENANT_ID);
    repeatWrite("flush", lane, WritePriority.BLOCKING, OTHER_APPLICATION_ID);
    repeatWrite("flush", lane, WritePriority.BLOCKING, OTHER_APPLICATION_ID);
    runSteps(400);
    completedSteps.clear();

    submitReads("victim", new ShuffleKey(OTHER_APPLICATION_ID, 0), 128 << 10, 6);

    runSteps(7);
    assertThat(Collections.frequency(completedSteps, "victim")).isEqualTo(6);
  }

  @ParameterizedTest
  @CsvSource({"1,0.5,0.25", "3,0.25,0.5", "9,0.1,0.6"})
  void theReadsOfALightTenantChangeNoShareAndDoNotStarveItsFlush(
      int weight, double expectedOtherShare, double expectedFlushShare) {
    tenants.setWeights(Map.of(OTHER_TENANT_ID, weight));
    repeatReads("other", 1, 20);
    repeatReads("read", OTHER_APPLICATION_ID, 20);
    WriteLane lane = new WriteLane(WriteKind.BACKGROUND, OTHER_TENANT_ID);
    repeatWrite("flush", lane, WritePriority.BLOCKING, OTHER_APPLICATION_ID);
    repeatWrite("flush", lane, WritePriority.BLOCKING, OTHER_APPLICATION_ID);

    assertThat(measureShare("other")).isCloseTo(expectedOtherShare, within(0.02));
    assertThat(measureShare("flush")).isCloseTo(expectedFlushShare, within(0.03));
  }

  @ParameterizedTest
  @ValueSource(longs = {2, OTHER_APPLICATION_ID})
  void noLongStepStartsBesideTheIndexReadOfASmallJob(long victimId) {
    repeatReads("aggressor", 1, 100);
    runSteps(400);
    submitReads("victim", new ShuffleKey(victimId, 0), 0, 1);

    runSteps(1);

    assertThat(startedSteps).hasSize(1);
    runSteps(1);
    assertThat(completedSteps).last().isEqualTo("victim");
    assertThat(startedSteps).as("the aggressor continues").hasSize(1);
  }

  /** Both tenants read 64 KiB in a step, one with four accesses and the other with one. */
  @ParameterizedTest
  @CsvSource({"5242880,0.459", "1073741824,0.385"})
  void anAccessCostsFewerBytesOnASlowDisk(long bytesPerSecond, double expectedShare) {
    diskBytesPerSecond = bytesPerSecond;
    for (int index = 0; index < 20; index++) {
      repeatStep(
          "scattered", cost -> queue.getReadExecutor(new ShuffleKey(1, 0), 4, 64 << 10, false));
      ShuffleKey other = new ShuffleKey(OTHER_APPLICATION_ID, 0);
      repeatStep("contiguous", cost -> queue.getReadExecutor(other, 1, 64 << 10, false));
    }

    assertThat(measureShare("scattered")).isCloseTo(expectedShare, within(0.01));
  }

  @Test
  void anApplicationsWritesDelayItsOwnReads() {
    repeatReads("writer", 1, 4);
    repeatReads("other", 2, 4);
    repeatWrite("write", new WriteLane(WriteKind.BACKGROUND, 0), WritePriority.NORMAL, 1);

    assertThat(measureShare("other")).isCloseTo(0.5, within(0.05));
  }

  @Test
  void aFastDiskRunsManyReadsBesideItsWrites() {
    diskBytesPerSecond = 1 << 30;
    submitReads("large", new ShuffleKey(1, 0), 1 << 20, 50);
    runAllSteps();

    repeatWrite("write", new WriteLane(WriteKind.SYNC, 0), WritePriority.NORMAL, 1);
    submitReads("large", new ShuffleKey(1, 0), 1 << 20, 10);

    assertThat(startedSteps).hasSize(9);
  }

  @Test
  void aStalledStepOrASyncDelaysNoOther() {
    queue.getSyncExecutor().execute(() -> {});
    submitReads("read", new ShuffleKey(1, 0), STEP_BYTES, 3);
    queue.advanceTick();
    assertThat(startedSteps).hasSize(2);

    queue.advanceTick();

    assertThat(startedSteps).hasSize(3);
  }

  private void submitReads(String name, ShuffleKey shuffle, int blockBytes, int readCount) {
    for (int index = 0; index < readCount; index++) {
      queue
          .getReadExecutor(shuffle, 1, blockBytes, false)
          .execute(() -> completeStep(name, DiskQueue.ACCESS_COST_BYTES + blockBytes));
    }
  }

  private void repeatReads(String name, long applicationId, int concurrency) {
    ShuffleKey shuffle = new ShuffleKey(applicationId, 0);
    for (int index = 0; index < concurrency; index++) {
      repeatStep(
          name,
          cost -> queue.getReadExecutor(shuffle, 1, cost - DiskQueue.ACCESS_COST_BYTES, false));
    }
  }

  private void repeatWrite(
      String name, WriteLane lane, WritePriority priority, long applicationId) {
    repeatStep(name, cost -> queue.getWriteExecutor(lane, priority, applicationId, cost));
  }

  private void repeatStep(String name, IntFunction<Executor> getExecutor) {
    getExecutor
        .apply(STEP_BYTES)
        .execute(
            () -> {
              completeStep(name, STEP_BYTES);
              repeatStep(name, getExecutor);
            });
  }

  private void completeStep(String name, int costBytes) {
    nowNanos += costBytes * 1_000_000_000L / diskBytesPerSecond;
    completedSteps.add(name);
  }

  /** Returns the part of the steps that have {@code name}, after 20 s. */
  private double measureShare(String name) {
    runSteps((int) (20 * diskBytesPerSecond / STEP_BYTES));
    completedSteps.clear();
    runSteps(2000);
    return Collections.frequency(completedSteps, name) / 2000.0;
  }

  private void runSteps(int stepCount) {
    for (int index = 0; index < stepCount; index++) {
      startedSteps.remove().run();
    }
  }

  private void runAllSteps() {
    while (!startedSteps.isEmpty()) {
      runSteps(1);
    }
  }
}
