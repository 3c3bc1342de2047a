package io.faro.testing.history;

/** The promises that a history is checked against. docs/guarantees.md gives their limits. */
public enum Guarantee {
  /** A block counts as saved only when two servers have it in memory or one has it on disk. */
  SAVED_MEANS_ACKNOWLEDGED,
  /** At most one attempt of each map commits, and only after all its blocks are saved. */
  ONE_SAVED_ATTEMPT_COMMITS,
  /** Saved blocks survive the failure of one server and the planned restart of any number. */
  SAVED_DATA_SURVIVES,
  /** A read that ends normally delivered each committed byte once, unchanged and in order. */
  EXACTLY_ONCE,
  /** No read delivers data of an uncommitted attempt, another job, or outside its ranges. */
  ONLY_COMMITTED_DATA,
  /** Lost data causes a loss error that names the partition, and never partial data. */
  EXPLICIT_LOSS,
  /** No operation fails or hangs, unless data is gone or servers stay down beyond the limit. */
  NO_FAILED_JOB,
  /** A read waits for at most 120 s. */
  READ_WAIT_LIMIT,
  /** Writes are redirected within 5 s. */
  WRITE_REDIRECT_LIMIT,
  /** A fault in one upgrade domain delays no replicated job by more than 5 s. */
  JOB_DELAY_LIMIT
}
