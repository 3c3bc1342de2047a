package io.faro.client.internal.connection;

/** The bytes that all applications of a client have in flight. Not thread-safe. */
public final class Uplink {
  /** The smallest send limit of one application. */
  private static final int MAX_IDLE_BYTES = 32 << 10;

  private long inFlightBytes;

  public void addBytes(long byteCount) {
    inFlightBytes += byteCount;
  }

  /** Returns whether a request that is sent now waits behind few of the client's own bytes. */
  boolean isIdle() {
    return inFlightBytes <= MAX_IDLE_BYTES;
  }
}
