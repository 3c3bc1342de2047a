package io.faro.client;

import io.faro.core.Limits;
import io.faro.core.config.Configuration;
import io.netty.util.internal.PlatformDependent;
import java.time.Duration;
import java.util.Map;

/**
 * The sizes and timeouts of a client. {@link ClientOptions} describes them.
 *
 * @param maxPushBytes the largest push; a block takes at most half of it
 */
public record ClientSettings(
    long writeBufferBytes,
    long readBufferBytes,
    long totalReadBufferBytes,
    int maxPushBytes,
    Duration writeTimeout,
    Duration readTimeout,
    Duration requestTimeout,
    Replication replication) {
  private static final int MIN_BYTES = 256;
  private static final int MAX_PUSH_BYTES = 2 * Limits.MAX_BLOCK_PAYLOAD_BYTES;

  public static final ClientSettings DEFAULTS =
      from(Configuration.parse(Map.of(), ClientOptions.ALL));

  public ClientSettings {
    if (maxPushBytes < MIN_BYTES || maxPushBytes > MAX_PUSH_BYTES) {
      throw new IllegalArgumentException(
          "maxPushBytes must be from %d to %d, got %d"
              .formatted(MIN_BYTES, MAX_PUSH_BYTES, maxPushBytes));
    }
    if (Math.min(writeBufferBytes, readBufferBytes) < MIN_BYTES) {
      throw new IllegalArgumentException(
          "writeBufferBytes and readBufferBytes must be at least " + MIN_BYTES);
    }
  }

  /** Creates settings with the default of {@link ClientOptions#READ_TOTAL_BUFFER_SIZE}. */
  public ClientSettings(
      long writeBufferBytes,
      long readBufferBytes,
      int maxPushBytes,
      Duration writeTimeout,
      Duration readTimeout,
      Duration requestTimeout,
      Replication replication) {
    this(
        writeBufferBytes,
        readBufferBytes,
        computeDefaultTotalReadBufferBytes(),
        maxPushBytes,
        writeTimeout,
        readTimeout,
        requestTimeout,
        replication);
  }

  public static ClientSettings from(Configuration configuration) {
    long writeBufferBytes = configuration.get(ClientOptions.WRITE_BUFFER_SIZE);
    return new ClientSettings(
        writeBufferBytes,
        configuration.get(ClientOptions.READ_BUFFER_SIZE),
        configuration
            .find(ClientOptions.READ_TOTAL_BUFFER_SIZE)
            .orElse(computeDefaultTotalReadBufferBytes()),
        (int) Math.min(MAX_PUSH_BYTES, writeBufferBytes / 2),
        configuration.get(ClientOptions.WRITE_TIMEOUT),
        configuration.get(ClientOptions.READ_TIMEOUT),
        configuration.get(ClientOptions.REQUEST_TIMEOUT),
        configuration.get(ClientOptions.REPLICATION));
  }

  /** Reads, idle buffers and the engine use the same direct memory. */
  public static long computeDefaultTotalWriteBufferBytes() {
    return PlatformDependent.maxDirectMemory() / 4;
  }

  /** The JVM's default limit of off-heap buffers is the maximum heap size. */
  public static long computeDefaultTotalReadBufferBytes() {
    return Math.min(256 << 20, Runtime.getRuntime().maxMemory() / 4);
  }
}
