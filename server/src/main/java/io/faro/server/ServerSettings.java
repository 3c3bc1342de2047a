package io.faro.server;

import io.faro.core.Address;
import io.faro.core.Version;
import io.faro.storage.StorageSettings;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Everything that configures a {@link ShuffleServer}. {@link ServerOptions} describes the values
 * that operators set.
 *
 * @param advertisedAddress null for the bound address
 * @param httpAddress reported to the coordinator; empty if there is no HTTP endpoint
 * @param readBufferBytes the memory of the reads in progress
 * @param repairBatchBytes the size of one push of a repair, unless a single block is larger
 */
public record ServerSettings(
    String name,
    String rack,
    String version,
    Address listenAddress,
    @Nullable Address advertisedAddress,
    String httpAddress,
    List<Address> coordinators,
    StorageSettings storage,
    long readBufferBytes,
    long hotGroupBytes,
    long repairBytesPerSecond,
    int repairBatchBytes,
    Duration heartbeatInterval) {
  /** Returns the default settings of a server without a rack and an HTTP endpoint. */
  public static ServerSettings of(
      String name, Address listenAddress, List<Address> coordinators, StorageSettings storage) {
    return new ServerSettings(
        name,
        "",
        Version.CURRENT,
        listenAddress,
        null,
        "",
        coordinators,
        storage,
        Math.max(64 << 20, Math.min(1 << 30, storage.bufferBytes() / 4)),
        ServerOptions.DEFAULT_HOT_GROUP_BYTES,
        ServerOptions.DEFAULT_REPAIR_BYTES_PER_SECOND,
        (int) Math.min(2 << 20, storage.bufferBytes() / 8),
        Duration.ofSeconds(1));
  }
}
