package io.faro.storage;

import java.util.function.BooleanSupplier;

/**
 * Limits the disk work of one locate or fetch.
 *
 * @param failOnStall fail instead of waiting for a disk on which a read has stalled
 * @param memoryOnly for a locate: omit the runs that are not in the buffer
 * @param safeCopiesOnly for a locate: omit the runs that no other server may rely on, because their
 *     disk is failed or hung, or a read of them has failed
 * @param isCancelled checked before each queued disk operation starts; true fails the read
 */
public record ReadControl(
    boolean failOnStall, boolean memoryOnly, boolean safeCopiesOnly, BooleanSupplier isCancelled) {
  /** For reads that are not a reducer's, as in repair. Their blocks still count as unread. */
  public static final ReadControl DEFAULT = new ReadControl(false, false, () -> false);

  /** For a locate that counts copies. */
  public static final ReadControl SAFE_COPIES = new ReadControl(false, false, true, () -> false);

  public ReadControl(boolean failOnStall, boolean memoryOnly, BooleanSupplier isCancelled) {
    this(failOnStall, memoryOnly, false, isCancelled);
  }
}
