package io.faro.spark.shuffle;

import io.faro.client.ShuffleHandle;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.spark.ShuffleDependency;
import org.apache.spark.shuffle.BaseShuffleHandle;
import org.jspecify.annotations.Nullable;

/** Spark serializes the handle anew for each stage attempt, and sends it to every task. */
public final class FaroShuffleHandle extends BaseShuffleHandle<Object, Object, Object> {
  private static final long serialVersionUID = 1L;

  private final byte[] encodedClientHandle;

  /**
   * By map index: the digest of a lost attempt, which its replacement must reproduce. Null until a
   * loss, because every task deserializes it.
   */
  private volatile @Nullable Map<Integer, String> requiredDigests;

  @SuppressWarnings("unchecked") // The plugin never inspects keys, values or combiners.
  public FaroShuffleHandle(ShuffleHandle clientHandle, ShuffleDependency<?, ?, ?> dependency) {
    super(
        clientHandle.getKey().shuffleId(), (ShuffleDependency<Object, Object, Object>) dependency);
    this.encodedClientHandle = clientHandle.encode();
  }

  public ShuffleHandle getClientHandle() {
    return ShuffleHandle.decode(encodedClientHandle);
  }

  /** On the driver: makes later stage attempts fail if the map produces another digest. */
  public synchronized void requireDigest(int mapIndex, String digest) {
    if (requiredDigests == null) {
      requiredDigests = new ConcurrentHashMap<>();
    }
    requiredDigests.put(mapIndex, digest);
  }

  public synchronized void clearRequiredDigests() {
    requiredDigests = null;
  }

  public synchronized @Nullable String getRequiredDigest(int mapIndex) {
    return requiredDigests == null ? null : requiredDigests.get(mapIndex);
  }
}
