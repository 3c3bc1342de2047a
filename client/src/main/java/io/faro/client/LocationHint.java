package io.faro.client;

/**
 * The encoding of an attempt's commit record in 16 bits: bits 0 to 7 hold the number of leading
 * candidates that it used, and bit {@code 8 + n} is set if it used split level {@code n}. A wrong
 * hint costs only time.
 */
public final class LocationHint {
  /** The hint of an attempt without blocks. It is also valid for any other attempt. */
  public static final int NONE = 0;

  private static final int MAX_DEPTH = 0xFF;
  private static final int LEVEL_SHIFT = 8;

  private LocationHint() {}

  /** Returns {@code hint} extended by one candidate of one split level. */
  public static int addLocation(int hint, int splitLevel, int candidateIndex) {
    int depth = Math.max(getCandidateDepth(hint), Math.min(candidateIndex + 1, MAX_DEPTH));
    return (hint & ~MAX_DEPTH) | (1 << (LEVEL_SHIFT + splitLevel)) | depth;
  }

  /** Returns one more than the highest candidate index that the attempt used in any group. */
  public static int getCandidateDepth(int hint) {
    return hint & MAX_DEPTH;
  }

  public static boolean usesSplitLevel(int hint, int splitLevel) {
    return (hint & (1 << (LEVEL_SHIFT + splitLevel))) != 0;
  }
}
