package io.faro.storage;

import java.util.Arrays;

/** Why runs are written. Each kind has its own threads on a disk, so none queues behind another. */
enum WriteKind {
  /** A group commit. Appends that arrive during one form the next. */
  SYNC(1, 1),
  /**
   * Write-behind. With two, one batch is gathered from the buffer while the other is written. A
   * fast disk needs four, because indexing and gathering take about as long as its writes.
   */
  BACKGROUND(2, 4),
  /** Compaction, or moving data off a draining or failed disk. */
  RELOCATION(1, 1);

  /** Below this bandwidth, more concurrent writes would only delay reads and group commits. */
  private static final long FAST_DISK_BYTES_PER_SECOND = 512 << 20;

  private final int slowDiskConcurrency;
  private final int fastDiskConcurrency;

  WriteKind(int slowDiskConcurrency, int fastDiskConcurrency) {
    this.slowDiskConcurrency = slowDiskConcurrency;
    this.fastDiskConcurrency = fastDiskConcurrency;
  }

  /** Returns how many batches of this kind a disk of {@code bytesPerSecond} writes at once. */
  int getConcurrency(long bytesPerSecond) {
    return bytesPerSecond < FAST_DISK_BYTES_PER_SECOND ? slowDiskConcurrency : fastDiskConcurrency;
  }

  static int getTotalConcurrency() {
    return Arrays.stream(values()).mapToInt(kind -> kind.fastDiskConcurrency).sum();
  }
}
