package io.faro.testing.history;

import io.faro.core.Durability;

/** The worst effect of a fault, which determines the errors and delays that the promises allow. */
public enum Impact {
  /**
   * No error is allowed, and only a read of a single-copy shuffle may wait. Examples: one server
   * crashes, pauses or is partitioned; its disks fail or hang for a while; one domain restarts;
   * coordinators fail.
   */
  MASKED,
  /**
   * No node has a fault, but reads exceed the disks' bandwidth. Only a stage that reads more than 1
   * MiB may wait longer than it otherwise could.
   */
  SATURATED_DISKS,
  /**
   * As {@link #OUTAGE} for reads, and as {@link #MASKED} for writes, which need no object store.
   */
  OBJECT_STORE_OUTAGE,
  /**
   * Any number of servers are down or overloaded for less than the read wait limit. No error is
   * allowed.
   */
  OUTAGE,
  /** Servers are down for longer than the read wait limit. Operations may fail, without loss. */
  LONG_OUTAGE,
  /**
   * The operator has given up a server that is down, and it returns later to copy its blocks away.
   * Only until then may reads of single-copy shuffles report a loss. It accompanies another fault.
   */
  ONE_COPY_WITHDRAWN,
  /** As {@link #MASKED}, but one server loses data, so single-copy shuffles may be lost. */
  ONE_COPY_ERASED,
  /** As {@link #ONE_COPY_ERASED}, but a reader may find the damage only when it fetches a block. */
  ONE_COPY_CORRUPTED,
  /** As {@link #ONE_COPY_ERASED}, during an {@link #OUTAGE}. */
  ONE_COPY_ERASED_IN_OUTAGE,

  /** Any shuffle that existed may be lost. */
  ALL_COPIES_ERASED,
  /** As {@link #ALL_COPIES_ERASED}, but a reader may find the damage only when it fetches. */
  ALL_COPIES_CORRUPTED;

  public boolean allowsLoss(Durability durability) {
    return switch (this) {
      case MASKED, SATURATED_DISKS, OBJECT_STORE_OUTAGE, OUTAGE, LONG_OUTAGE -> false;
      case ONE_COPY_WITHDRAWN, ONE_COPY_ERASED, ONE_COPY_ERASED_IN_OUTAGE, ONE_COPY_CORRUPTED ->
          durability == Durability.DISK;
      case ALL_COPIES_ERASED, ALL_COPIES_CORRUPTED -> true;
    };
  }

  public boolean isCorruption() {
    return this == ONE_COPY_CORRUPTED || this == ALL_COPIES_CORRUPTED;
  }

  /** Returns whether the 5 s limits apply to {@code operation}. */
  boolean hasDelayLimit(Event.Operation operation) {
    return this == MASKED
        || (this == OBJECT_STORE_OUTAGE && operation == Event.Operation.WRITE)
        || this == ONE_COPY_WITHDRAWN
        || this == ONE_COPY_ERASED
        || this == ONE_COPY_CORRUPTED;
  }
}
