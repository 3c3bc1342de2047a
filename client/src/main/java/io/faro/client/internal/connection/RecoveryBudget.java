package io.faro.client.internal.connection;

/**
 * The token bucket from which all applications of a client pay for requests that only a failure or
 * a delay causes. Only successful requests refill it, so a client that is in trouble sends less.
 * Recovery that helps is refunded. Not thread-safe.
 */
public final class RecoveryBudget {
  /** What a request is for. Each leaves a reserve to the more urgent ones. */
  public enum Purpose {
    /** A connection attempt, or a query of a server that probably lacks the blocks. */
    PROBE(0, 4 << 10),
    WRITE_HEDGE(2 << 20, REQUEST_BYTES),
    READ_HEDGE(6 << 20, REQUEST_BYTES);

    private final long reserveBytes;
    private final int baseCostBytes;

    Purpose(long reserveBytes, int baseCostBytes) {
      this.reserveBytes = reserveBytes;
      this.baseCostBytes = baseCostBytes;
    }
  }

  /** The cost of a request beyond its payload. */
  private static final int REQUEST_BYTES = 16 << 10;

  /**
   * It pays for the 16 MiB that one read has in flight when a server becomes slow, or for 5,000
   * probes: five of each server in the largest fleet, of which a rack's loss needs two.
   */
  private static final long CAPACITY_BYTES = 22 << 20;

  private static final int BYTES_PER_TOKEN_BYTE = 32;

  private long balanceBytes = CAPACITY_BYTES;

  public boolean allows(Purpose purpose) {
    return balanceBytes > purpose.reserveBytes;
  }

  /** Charges a request of {@code payloadBytes} and returns true, if the balance allows it. */
  public boolean tryAcquire(Purpose purpose, long payloadBytes) {
    boolean allowed = allows(purpose);
    balanceBytes -= allowed ? payloadBytes + purpose.baseCostBytes : 0;
    return allowed;
  }

  public void refund(Purpose purpose, long payloadBytes) {
    addBytes(payloadBytes + purpose.baseCostBytes);
  }

  void recordSuccess(long payloadBytes) {
    addBytes((payloadBytes + REQUEST_BYTES) / BYTES_PER_TOKEN_BYTE);
  }

  private void addBytes(long byteCount) {
    balanceBytes = Math.min(CAPACITY_BYTES, balanceBytes + byteCount);
  }
}
