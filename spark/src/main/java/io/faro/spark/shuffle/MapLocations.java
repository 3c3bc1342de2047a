package io.faro.spark.shuffle;

import io.faro.core.Hashing;
import org.apache.spark.scheduler.MapStatus;
import org.apache.spark.storage.BlockManagerId;
import org.apache.spark.storage.BlockManagerId$;
import scala.Option;

/**
 * Encodes an attempt's commit record as the location of its {@code MapStatus}.
 *
 * <p>Executor id and host are synthetic, so the loss of no real executor or host unregisters the
 * output. The port holds the location hint, and the topology information holds the digest.
 */
public final class MapLocations {
  private static final String EXECUTOR_ID = "faro";
  private static final String HOST = "faro.invalid";

  private MapLocations() {}

  public static BlockManagerId create(int locationHint, long digest) {
    // Spark requires a positive port.
    return BlockManagerId$.MODULE$.apply(
        EXECUTOR_ID, HOST, locationHint + 1, Option.apply(encodeDigest(digest)));
  }

  /** Returns false for an output of the built-in shuffle. */
  public static boolean isInFaro(BlockManagerId location) {
    return location.executorId().equals(EXECUTOR_ID);
  }

  public static int getLocationHint(BlockManagerId location) {
    return location.port() - 1;
  }

  /** Returns 32 bits of the attempt's content digest, which the string caches. */
  public static int getDigest(BlockManagerId location) {
    return location.topologyInfo().get().hashCode();
  }

  /** Returns what {@link #getDigest} returns for a location with {@code digest}. */
  public static int shortenDigest(long digest) {
    return encodeDigest(digest).hashCode();
  }

  /**
   * Returns a hash that is equal only for statuses with the same records. A built-in location has
   * no digest, so its attempt must be the same.
   */
  public static long hashStatuses(MapStatus[] statuses) {
    long hash = 1;
    for (MapStatus status : statuses) {
      BlockManagerId location = status.location();
      hash = Hashing.combine(hash, isInFaro(location) ? getDigest(location) : status.mapId());
    }
    return hash;
  }

  private static String encodeDigest(long digest) {
    return Long.toUnsignedString(digest, Character.MAX_RADIX);
  }
}
