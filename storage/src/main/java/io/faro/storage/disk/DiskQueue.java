package io.faro.storage.disk;

import static io.faro.storage.file.FileAccess.ALIGNMENT;

import io.faro.core.ShuffleKey;
import io.faro.core.TenantTable;
import io.faro.storage.disk.DiskAccounts.Step;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/**
 * Starts a disk's reads and writes in the order of its {@link DiskAccounts}. A device divides its
 * bandwidth among the operations in progress, whoever they belong to. So callers divide their work
 * into steps, and those in progress are limited by the time that they take: about one on a slow
 * disk, and one for each thread on a fast one. Thread-safe.
 */
public final class DiskQueue {
  /** The cost of one access beyond its blocks: a seek, or a part of an index. */
  public static final int ACCESS_COST_BYTES = 16 << 10;

  /**
   * A disk that has never reached 100 MiB/s transfers less in the time of an access, so a read's
   * access costs less there, down to its alignment.
   */
  private static final int ACCESSES_PER_SECOND = 6400;

  static final int READ_THREADS = 10;
  static final int WRITE_THREADS = 8;

  /** The other read threads are kept for steps that have precedence. */
  private static final int MAX_EQUAL_READS = 8;

  /** A read takes about 50 ms, so the seeks between steps cost little. */
  private static final int READ_STEPS_PER_SECOND = 20;

  private static final int MIN_READ_STEP_BYTES = 256 << 10;

  /** A step starts while those in progress take under 25 ms. */
  private static final int RUNNING_BYTES_DIVISOR = 40;

  /**
   * Or under 2 ms, which still keeps a device busy, if one belongs to a tenant that is behind its
   * share. That tenant may have too few requests at once to get its share otherwise.
   */
  private static final int YIELDING_BYTES_DIVISOR = 500;

  /**
   * A step of over 5 ms does not start beside a more urgent one, whose bandwidth it would halve.
   */
  private static final int LONG_STEP_BYTES_DIVISOR = 200;

  private static final int MIN_RUNNING_BYTES = 64 << 10;
  private static final long METER_WINDOW_BYTES = 16 << 20;

  private record Running(Step step, long startTick) {}

  private final LongSupplier nanoClock;
  private final Executor readers;
  private final Executor writers;
  private final DiskAccounts accounts;
  private final BandwidthMeter bandwidth = new BandwidthMeter(METER_WINDOW_BYTES, 0);
  private final List<Running> runningSteps = new ArrayList<>();
  private int readCount;
  private int writeCount;
  private long tick;
  private volatile long peakBytesPerSecond;

  /** The time with a write in progress, up to {@link #writeStartNanos}. */
  private long writeNanos;

  private long writeStartNanos;

  DiskQueue(LongSupplier nanoClock, TenantTable tenants, Executor readers, Executor writers) {
    this.nanoClock = nanoClock;
    this.readers = readers;
    this.writers = writers;
    this.accounts = new DiskAccounts(tenants, nanoClock.getAsLong());
  }

  /** Returns the cost up to which blocks should be read as one step. */
  public synchronized int getReadStepBytes() {
    long stepBytes = bandwidth.getBytesPerSecond() / READ_STEPS_PER_SECOND;
    return (int) Math.min(Integer.MAX_VALUE, Math.max(MIN_READ_STEP_BYTES, stepBytes));
  }

  /**
   * Returns an executor for reads of {@code shuffle}, each of which accesses {@code runCount} runs
   * for {@code blockBytes} of blocks.
   *
   * @param continuation whether they belong to a request that has already waited for its turn
   */
  public Executor getReadExecutor(
      ShuffleKey shuffle, int runCount, long blockBytes, boolean continuation) {
    long accessBytes =
        Math.min(ACCESS_COST_BYTES, Math.max(ALIGNMENT, peakBytesPerSecond / ACCESSES_PER_SECOND));
    long costBytes = runCount * accessBytes + blockBytes;
    return task -> updateSteps(() -> accounts.addRead(shuffle, costBytes, continuation, task));
  }

  /** Returns an executor for writes of {@code applicationId}'s blocks. */
  public Executor getWriteExecutor(
      WriteLane lane, WritePriority priority, long applicationId, long costBytes) {
    return task ->
        updateSteps(() -> accounts.addWrite(lane, priority, applicationId, costBytes, task));
  }

  /**
   * Returns an executor for syncs. They wait for no step and delay none, since they mostly idle.
   */
  public Executor getSyncExecutor() {
    return task -> {
      synchronized (this) {
        countWrite(1);
      }
      writers.execute(() -> runThen(task, () -> countWrite(-1)));
    };
  }

  /** Returns a clock that advances only while a write or a sync is in progress. */
  public synchronized long getWriteNanos() {
    return writeNanos + (writeCount == 0 ? 0 : nanoClock.getAsLong() - writeStartNanos);
  }

  /** A step that has run for a whole tick, as on a bad sector, keeps no other waiting. */
  void advanceTick() {
    updateSteps(() -> tick++);
  }

  /** Applies {@code change} with the lock held, and starts the steps that may start then. */
  private void updateSteps(Runnable change) {
    List<Running> started = new ArrayList<>(2);
    synchronized (this) {
      accounts.advanceTime(nanoClock.getAsLong());
      change.run();
      while (true) {
        Step step = accounts.findNextStep(readCount < READ_THREADS, writeCount < WRITE_THREADS);
        if (step != null && !step.writing && countEqualReads(step) >= MAX_EQUAL_READS) {
          step = accounts.findNextStep(/* mayRead= */ false, writeCount < WRITE_THREADS);
        }
        if (step == null || !hasRoom(step)) {
          break;
        }
        started.add(startStep(step));
      }
    }
    for (Running running : started) {
      (running.step.writing ? writers : readers)
          .execute(() -> runThen(running.step.task, () -> finishStep(running)));
    }
  }

  private void runThen(Runnable task, Runnable change) {
    try {
      task.run();
    } finally {
      updateSteps(change);
    }
  }

  private int countEqualReads(Step step) {
    int count = 0;
    for (Running running : runningSteps) {
      count += running.step.writing || accounts.hasPrecedence(step, running.step) ? 0 : 1;
    }
    return count;
  }

  private boolean hasRoom(Step step) {
    long runningBytes = 0;
    boolean yields = false;
    boolean isLong = step.costBytes > bandwidth.getBytesPerSecond() / LONG_STEP_BYTES_DIVISOR;
    for (Running running : runningSteps) {
      if (tick - running.startTick < 2 && !accounts.hasPrecedence(step, running.step)) {
        if (isLong && running.step.isMoreUrgentThan(step) && !step.isMoreUrgentThan(running.step)) {
          return false;
        }
        runningBytes += running.step.costBytes;
        yields |= step.isAheadOf(running.step);
      }
    }
    int divisor = yields ? YIELDING_BYTES_DIVISOR : RUNNING_BYTES_DIVISOR;
    return runningBytes < Math.max(MIN_RUNNING_BYTES, bandwidth.getBytesPerSecond() / divisor);
  }

  private Running startStep(Step step) {
    accounts.startStep(step);
    Running running = new Running(step, tick);
    runningSteps.add(running);
    if (step.writing) {
      countWrite(1);
    } else {
      readCount++;
    }
    bandwidth.start(nanoClock.getAsLong());
    return running;
  }

  private void finishStep(Running running) {
    runningSteps.remove(running);
    if (running.step.writing) {
      countWrite(-1);
    } else {
      readCount--;
    }
    bandwidth.finish(nanoClock.getAsLong(), running.step.costBytes);
    peakBytesPerSecond = Math.max(peakBytesPerSecond, bandwidth.getBytesPerSecond());
  }

  private void countWrite(int difference) {
    long nowNanos = nanoClock.getAsLong();
    writeNanos += writeCount == 0 ? 0 : nowNanos - writeStartNanos;
    writeStartNanos = nowNanos;
    writeCount += difference;
  }
}
