package io.faro.storage.disk;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Schedules a disk's reads. A device divides its bandwidth among the operations in progress, so
 * callers divide a large read into steps, and only a few steps run at once.
 *
 * <p>The flow that would finish first under equal sharing of the disk goes next, which is the fair
 * sojourn protocol. So small flows pass large ones, and none finishes later than under equal
 * sharing. See journal/disk-scheduling.md. Thread-safe.
 */
public final class ReadQueue {
  /** The cost of one access to a run beyond its blocks: a seek, or a part of its index. */
  public static final int ACCESS_COST_BYTES = 16 << 10;

  /** A step takes about 100 ms, so the seeks between steps cost little. */
  private static final int STEPS_PER_SECOND = 10;

  private static final int MIN_STEP_BYTES = 256 << 10;

  /** Enough to keep most of the bandwidth beside a flush. */
  private static final int MAX_RUNNING_STEPS = 3;

  private static final long METER_WINDOW_BYTES = 16 << 20;

  private record Read(Runnable task, long costBytes, long blockBytes) {}

  private static final class Flow {
    final Deque<Read> waitingReads = new ArrayDeque<>();

    /** The virtual time at which equal sharing would finish the flow's reads. */
    long virtualFinishTime;
  }

  private final LongSupplier nanoClock;
  private final Executor threads;
  private final int threadCount;
  private final BandwidthMeter bandwidth = new BandwidthMeter(METER_WINDOW_BYTES, 0);

  /** The flows that have waiting reads, or that equal sharing would not have finished yet. */
  private final Map<Object, Flow> flows = new LinkedHashMap<>();

  /** The bytes that equal sharing would have given to a flow that always has reads. */
  private long virtualTime;

  private int runningCount;
  private long runningBytes;

  /** The cost of the waiting and the running reads. */
  private long backlogBytes;

  private boolean groupCommitActive;

  ReadQueue(LongSupplier nanoClock, Executor threads, int threadCount) {
    this.nanoClock = nanoClock;
    this.threads = threads;
    this.threadCount = threadCount;
  }

  /** Returns the cost up to which blocks should be read as one task. */
  public synchronized int getStepBytes() {
    long stepBytes = Math.max(MIN_STEP_BYTES, bandwidth.getBytesPerSecond() / STEPS_PER_SECOND);
    return (int) Math.min(Integer.MAX_VALUE, stepBytes);
  }

  /**
   * Returns an executor for reads of the flow {@code flowKey}, each of which accesses {@code
   * runCount} runs for {@code blockBytes} of blocks.
   *
   * @param continuation whether they belong to a request that has already waited for its turn
   */
  public Executor getExecutor(Object flowKey, int runCount, long blockBytes, boolean continuation) {
    long costBytes = (long) runCount * ACCESS_COST_BYTES + blockBytes;
    return task -> {
      addRead(flowKey, new Read(task, costBytes, blockBytes), continuation);
      startReads();
    };
  }

  /** Returns whether the disk has more to read than may run at once. */
  public synchronized boolean isCongested() {
    return backlogBytes > (long) MAX_RUNNING_STEPS * getStepBytes();
  }

  /**
   * While a group commit is active, only one full step runs, so that writers get as much bandwidth
   * as all readers together. The end starts no read, because the next commit usually follows at
   * once. A read that waits always has a running one, whose completion starts it.
   */
  synchronized void setGroupCommitActive(boolean active) {
    groupCommitActive = active;
  }

  private synchronized void addRead(Object flowKey, Read read, boolean continuation) {
    Flow flow = flows.computeIfAbsent(flowKey, key -> new Flow());
    flow.virtualFinishTime = Math.max(flow.virtualFinishTime, virtualTime) + read.costBytes;
    if (continuation) {
      flow.waitingReads.addFirst(read);
    } else {
      flow.waitingReads.addLast(read);
    }
    backlogBytes += read.costBytes;
  }

  private void startReads() {
    List<Runnable> tasks = new ArrayList<>();
    synchronized (this) {
      for (Flow flow = findNextFlow(); flow != null; flow = findNextFlow()) {
        tasks.add(takeRead(flow));
      }
    }
    tasks.forEach(threads::execute);
  }

  private @Nullable Flow findNextFlow() {
    long stepBytes = getStepBytes();
    long maxRunningBytes = groupCommitActive ? stepBytes / 2 : MAX_RUNNING_STEPS * stepBytes;
    if (runningCount == threadCount || runningBytes >= maxRunningBytes) {
      return null;
    }
    Flow next = null;
    for (Flow flow : flows.values()) {
      if (!flow.waitingReads.isEmpty()
          && (next == null || flow.virtualFinishTime < next.virtualFinishTime)) {
        next = flow;
      }
    }
    return next;
  }

  private Runnable takeRead(Flow flow) {
    Read read = flow.waitingReads.remove();
    // A single block can exceed a step, and must not keep the next reads waiting for its end.
    long chargedBytes = Math.min(read.blockBytes, getStepBytes());
    runningCount++;
    runningBytes += chargedBytes;
    advanceVirtualTime(read.costBytes);
    bandwidth.start(nanoClock.getAsLong());
    return () -> {
      try {
        read.task.run();
      } finally {
        finishRead(read, chargedBytes);
        startReads();
      }
    };
  }

  /** Divides {@code costBytes} equally among the flows that equal sharing has not finished. */
  private void advanceVirtualTime(long costBytes) {
    long[] finishTimes =
        flows.values().stream()
            .mapToLong(flow -> flow.virtualFinishTime)
            .filter(finishTime -> finishTime > virtualTime)
            .sorted()
            .toArray();
    long remainingBytes = costBytes;
    for (int index = 0; index < finishTimes.length && remainingBytes > 0; index++) {
      int flowCount = finishTimes.length - index;
      long shareBytes =
          Math.min(finishTimes[index] - virtualTime, (remainingBytes + flowCount - 1) / flowCount);
      virtualTime += shareBytes;
      remainingBytes -= shareBytes * flowCount;
    }
    flows
        .values()
        .removeIf(flow -> flow.waitingReads.isEmpty() && flow.virtualFinishTime <= virtualTime);
  }

  private synchronized void finishRead(Read read, long chargedBytes) {
    runningCount--;
    runningBytes -= chargedBytes;
    backlogBytes -= read.costBytes;
    bandwidth.finish(nanoClock.getAsLong(), read.costBytes);
  }
}
