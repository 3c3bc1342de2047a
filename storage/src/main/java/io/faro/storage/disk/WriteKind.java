package io.faro.storage.disk;

import java.util.Arrays;

/** Why runs are written. Each kind has its own threads on a disk, so none queues behind another. */
public enum WriteKind {
  /** A group commit. Appends that arrive during one form the next. */
  SYNC(1, 1),
  /**
   * Write-behind. With two, one batch is gathered from the buffer while the other is written. Four
   * saturate a fast disk, but slow pushes down, so only a planned stop uses them.
   */
  BACKGROUND(2, 4),
  /** Compaction, or moving data off a draining or failed disk. */
  RELOCATION(1, 1);

  /** Below this bandwidth, more concurrent writes would only delay reads. */
  private static final long FAST_DISK_BYTES_PER_SECOND = 512 << 20;

  private final int concurrency;
  private final int maxConcurrency;

  WriteKind(int concurrency, int maxConcurrency) {
    this.concurrency = concurrency;
    this.maxConcurrency = maxConcurrency;
  }

  /** Returns how many batches of this kind a disk of {@code bytesPerSecond} writes at once. */
  public int getConcurrency(long bytesPerSecond, boolean stopping) {
    return stopping && bytesPerSecond >= FAST_DISK_BYTES_PER_SECOND ? maxConcurrency : concurrency;
  }

  static int getTotalConcurrency() {
    return Arrays.stream(values()).mapToInt(kind -> kind.maxConcurrency).sum();
  }
}
