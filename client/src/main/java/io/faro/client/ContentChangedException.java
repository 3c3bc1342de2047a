package io.faro.client;

/**
 * A recomputed map has other records than its {@link ShuffleSeal sealed} attempt. Another attempt
 * may match. Otherwise the shuffle and all results of it must be computed anew.
 */
public final class ContentChangedException extends IllegalStateException {
  private static final long serialVersionUID = 1L;

  ContentChangedException(int mapIndex, long sealedDigest, long digest) {
    super(
        "the recomputed map %d has digest %016x, but its sealed digest is %016x"
            .formatted(mapIndex, digest, sealedDigest));
  }
}
