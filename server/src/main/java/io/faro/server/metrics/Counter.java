package io.faro.server.metrics;

/** The events that a server counts since its start. Each is exported as a metric. */
public enum Counter {
  PUSHED_BYTES("Bytes of stored pushes"),
  FETCHED_BYTES("Bytes of blocks returned to readers"),
  NO_CREDIT_PUSHES("Pushes that were discarded for lack of buffer space"),
  SPLIT_PUSHES("Pushes that were rejected with the split signal"),
  SINGLE_COPY_PUSHES("Replicated pushes that were acknowledged from one disk"),
  CORRUPT_PUSHES("Pushes with a block that failed verification"),
  EXPIRED_CREDITS("Credits that no push used in time"),
  HOT_GROUP_SIGNALS("Slices that were answered with a higher split level"),
  ERASED_STARTS("1 if this process found its server's data directories erased or replaced"),
  CHECKED_GROUPS("Comparisons of a group's blocks with those of its peers"),
  REPAIRED_BYTES("Bytes that repair and decommission copied to peers");

  private final String description;

  Counter(String description) {
    this.description = description;
  }

  public String getDescription() {
    return description;
  }
}
