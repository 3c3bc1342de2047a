package io.faro.storage;

/** Why runs are written. Each kind has its own threads on a disk, so none queues behind another. */
enum WriteKind {
  /** A group commit. Appends that arrive during one form the next. */
  SYNC(1),
  /** Write-behind. With two, one batch is gathered from the buffer while the other is written. */
  BACKGROUND(2),
  /** Compaction, or moving data off a draining or failed disk. */
  RELOCATION(1);

  final int concurrency;

  WriteKind(int concurrency) {
    this.concurrency = concurrency;
  }

  static int getTotalConcurrency() {
    return SYNC.concurrency + BACKGROUND.concurrency + RELOCATION.concurrency;
  }
}
