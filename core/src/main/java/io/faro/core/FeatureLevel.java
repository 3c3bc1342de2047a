package io.faro.core;

import java.util.Arrays;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The formats, ids and messages of one release. A cluster has one level, which only {@code faro
 * upgrade finalize} raises. It never falls, and nodes that do not support it are refused.
 */
public enum FeatureLevel {
  V0_2_1(1, "0.2.1"),
  V0_3_0(2, "0.3.0");

  /** The highest level that this build supports, and that of a new cluster. */
  public static final FeatureLevel LATEST = V0_3_0;

  private static final Pattern RELEASE = Pattern.compile("\\d{1,9}\\.\\d{1,9}\\.\\d{1,9}");

  private final int number;
  private final String version;

  FeatureLevel(int number, String version) {
    this.number = number;
    this.version = version;
  }

  /** Returns the highest known level up to {@code number}. An absent field, 0, is the lowest. */
  public static FeatureLevel fromNumber(int number) {
    FeatureLevel highest = V0_2_1;
    for (FeatureLevel level : values()) {
      if (level.number <= number) {
        highest = level;
      }
    }
    return highest;
  }

  /** Returns the value in messages and files. */
  public int getNumber() {
    return number;
  }

  /** Returns the first release that supports this level. */
  public String getVersion() {
    return version;
  }

  /**
   * Returns whether {@code nodeVersion} starts with the number of a release before this level's.
   */
  public boolean excludesVersion(String nodeVersion) {
    Matcher release = RELEASE.matcher(nodeVersion);
    return release.lookingAt()
        && Arrays.compare(parseRelease(release.group()), parseRelease(version)) < 0;
  }

  private static int[] parseRelease(String release) {
    return Arrays.stream(release.split("\\.")).mapToInt(Integer::parseInt).toArray();
  }

  public FeatureLevel max(FeatureLevel other) {
    return isAtLeast(other) ? this : other;
  }

  public boolean isAtLeast(FeatureLevel other) {
    return number >= other.number;
  }
}
