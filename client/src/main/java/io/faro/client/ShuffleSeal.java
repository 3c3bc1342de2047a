package io.faro.client;

import java.io.Serializable;
import java.util.BitSet;
import java.util.Objects;

/**
 * Fixes the content of a shuffle's maps, so that no recomputation gives a later reader other
 * records than an earlier one got. An engine seals a map before anything uses its records or sizes,
 * and checks every later attempt of that map. The engine defines the digest, which must be equal
 * only for equal records.
 *
 * <p>{@link CommitRegistry} has its own seal. An engine with another tracker can serialize one for
 * its map tasks. Thread-safe, but not while it is serialized.
 */
public final class ShuffleSeal implements Serializable {
  private static final long serialVersionUID = 1L;

  private final long[] digests;
  private final BitSet sealedMaps = new BitSet();

  /** Creates a seal that accepts any digest for each of {@code mapCount} maps. */
  public ShuffleSeal(int mapCount) {
    this.digests = new long[mapCount];
  }

  /**
   * Makes {@code digest} the only one that the map accepts.
   *
   * @throws ContentChangedException if the map is sealed with another digest
   */
  public synchronized void sealMap(int mapIndex, long digest) {
    checkDigest(mapIndex, digest);
    digests[mapIndex] = digest;
    sealedMaps.set(mapIndex);
  }

  /** Returns false if the map is sealed with another digest. */
  public synchronized boolean acceptsDigest(int mapIndex, long digest) {
    return !sealedMaps.get(Objects.checkIndex(mapIndex, digests.length))
        || digests[mapIndex] == digest;
  }

  /** Throws {@link ContentChangedException} if the map is sealed with another digest. */
  public synchronized void checkDigest(int mapIndex, long digest) {
    if (!acceptsDigest(mapIndex, digest)) {
      throw new ContentChangedException(mapIndex, digests[mapIndex], digest);
    }
  }
}
