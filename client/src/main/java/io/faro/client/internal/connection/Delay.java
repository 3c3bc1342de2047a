package io.faro.client.internal.connection;

/** How late a write request is, in ascending order. */
public enum Delay {
  NONE,
  /** Its slices may use another primary candidate. */
  LATE,
  /** Its slices may use a spare candidate. */
  OVERDUE;

  public boolean isAtMost(Delay other) {
    return compareTo(other) <= 0;
  }

  public Delay max(Delay other) {
    return isAtMost(other) ? other : this;
  }
}
