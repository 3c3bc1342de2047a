package io.faro.server.flow;

/**
 * The memory that must stay free after an application's request is granted.
 *
 * <p>It is at least the application's usage divided by {@code shareFactor}. So one application
 * takes up to {@code shareFactor / (shareFactor + 1)} of the memory, and applications that compete
 * converge to equal shares. Many applications together would still fill the memory, so only urgent
 * requests and applications with little usage may take the last {@code reserveBytes}.
 */
public record Headroom(int shareFactor, long reserveBytes) {
  /** An application may use the reserve while its usage is below the free memory over this. */
  private static final int RESERVE_FACTOR = 8;

  /** How much less free memory an urgent request must leave than {@code shareFactor} requires. */
  private static final int URGENT_FACTOR = 4;

  /** {@code borrowedBytes} of the reserve need not be free. */
  public long getRequiredFreeBytes(long usedBytes, boolean urgent, long borrowedBytes) {
    long shareBytes = usedBytes / shareFactor;
    return urgent
        ? shareBytes / URGENT_FACTOR
        : Math.max(shareBytes, Math.min(reserveBytes - borrowedBytes, RESERVE_FACTOR * usedBytes));
  }

  /**
   * Returns an application's position among those that wait; the lowest goes first. All that are
   * too large for the reserve have the same, and take turns. Ordered by usage, one whose data is
   * flushed late would starve.
   */
  long getRank(long usedBytes) {
    return reserveBytes == 0 ? usedBytes : Math.min(usedBytes, reserveBytes / RESERVE_FACTOR);
  }

  /** Returns by how much the grants out of turn may exceed the others. */
  long getMaxOvertakeBytes() {
    return reserveBytes == 0 ? Long.MAX_VALUE : reserveBytes;
  }
}
