package io.faro.client.internal.write;

/** How late a request is, in ascending order. {@link PushSender#classifyDelay} defines the ages. */
enum Delay {
  NONE,
  /** Its slices may use another primary candidate. */
  LATE,
  /** Its slices may use a spare candidate. */
  OVERDUE;

  boolean isAtMost(Delay other) {
    return compareTo(other) <= 0;
  }
}
