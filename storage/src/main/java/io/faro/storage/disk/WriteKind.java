package io.faro.storage.disk;

import java.util.Arrays;

/** Why runs are written. Each kind has its own threads on a disk, so none queues behind another. */
public enum WriteKind {
  /**
   * A group commit. Appends that arrive during one form the next. A device divides its bandwidth
   * among the operations in progress, so beside a backlog of reads and a flush one would get under
   * a third of it. See journal/bug-group-commit-share.md.
   */
  SYNC(1, 1, 4),
  /**
   * Write-behind. With two, one batch is gathered from the buffer while the other is written. Four
   * saturate a fast disk, but slow pushes down, so only a planned stop uses them.
   */
  BACKGROUND(2, 4, 1),
  /** Compaction, or moving data off a draining or failed disk. */
  RELOCATION(1, 1, 1);

  /** Below this bandwidth, more concurrent writes would only delay reads. */
  private static final long FAST_DISK_BYTES_PER_SECOND = 512 << 20;

  private final int concurrency;
  private final int maxConcurrency;
  private final int congestedConcurrency;

  WriteKind(int concurrency, int maxConcurrency, int congestedConcurrency) {
    this.concurrency = concurrency;
    this.maxConcurrency = maxConcurrency;
    this.congestedConcurrency = congestedConcurrency;
  }

  /** Returns how many batches of this kind a disk of {@code bytesPerSecond} writes at once. */
  public int getConcurrency(long bytesPerSecond, boolean stopping) {
    return stopping && bytesPerSecond >= FAST_DISK_BYTES_PER_SECOND ? maxConcurrency : concurrency;
  }

  /** Returns how many batches of this kind a disk writes at once beside a backlog of reads. */
  public int getCongestedConcurrency() {
    return congestedConcurrency;
  }

  static int getTotalConcurrency() {
    return Arrays.stream(values())
        .mapToInt(kind -> Math.max(kind.maxConcurrency, kind.congestedConcurrency))
        .sum();
  }
}
