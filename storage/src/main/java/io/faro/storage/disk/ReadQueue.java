package io.faro.storage.disk;

import io.faro.core.runtime.Platform;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Shares a disk's read threads among flows, so that a small shuffle does not wait behind a large
 * one. The flow with the fewest running reads goes next. A device serves its queue in order, so
 * that queue is kept short while reads are slow. Thread-safe.
 */
public final class ReadQueue {
  private static final Duration SLOW_READ_TIME = Duration.ofMillis(250);

  /** Enough to keep most of the bandwidth beside a flush. */
  private static final int MIN_CONCURRENCY = 3;

  private static final class Flow {
    final Object key;
    final Deque<Runnable> waitingReads = new ArrayDeque<>();
    int runningCount;

    Flow(Object key) {
      this.key = key;
    }
  }

  private final Platform platform;
  private final Executor threads;
  private final int threadCount;

  /** The flows with reads. One that starts a read moves to the end. */
  private final Map<Object, Flow> flows = new LinkedHashMap<>();

  private int runningCount;

  /** At this many running reads, only flows that have none start one. */
  private int concurrency;

  ReadQueue(Platform platform, Executor threads, int threadCount) {
    this.platform = platform;
    this.threads = threads;
    this.threadCount = threadCount;
    this.concurrency = threadCount;
  }

  /**
   * Returns an executor for the reads of the flow {@code flowKey}.
   *
   * @param continuation whether they belong to a request that has already waited for its turn
   */
  public Executor getExecutor(Object flowKey, boolean continuation) {
    return read -> {
      synchronized (this) {
        Deque<Runnable> reads = flows.computeIfAbsent(flowKey, Flow::new).waitingReads;
        if (continuation) {
          reads.addFirst(read);
        } else {
          reads.addLast(read);
        }
      }
      startReads();
    };
  }

  /** Returns whether reads are in progress, and recent ones were slow. */
  public synchronized boolean isCongested() {
    return runningCount > 0 && concurrency < threadCount;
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
    if (runningCount == threadCount) {
      return null;
    }
    Flow next = null;
    for (Flow flow : flows.values()) {
      if (flow.runningCount == 0) {
        return flow;
      }
      if (!flow.waitingReads.isEmpty() && (next == null || flow.runningCount < next.runningCount)) {
        next = flow;
      }
    }
    return runningCount < concurrency ? next : null;
  }

  private Runnable takeRead(Flow flow) {
    Runnable read = flow.waitingReads.remove();
    flow.runningCount++;
    runningCount++;
    flows.remove(flow.key);
    flows.put(flow.key, flow);
    long startNanos = platform.getNanoTime();
    return () -> {
      try {
        read.run();
      } finally {
        finishRead(flow, platform.getNanoTime() - startNanos);
        startReads();
      }
    };
  }

  private synchronized void finishRead(Flow flow, long durationNanos) {
    runningCount--;
    if (--flow.runningCount == 0 && flow.waitingReads.isEmpty()) {
      flows.remove(flow.key);
    }
    concurrency =
        durationNanos > SLOW_READ_TIME.toNanos()
            ? Math.max(MIN_CONCURRENCY, concurrency / 2)
            : Math.min(threadCount, concurrency + 1);
  }
}
