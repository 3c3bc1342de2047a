package io.faro.core;

import java.util.Objects;

/** The version of this build. */
public final class Version {
  /** From the jar's manifest; {@code development} if the classes are not in a jar. */
  public static final String CURRENT =
      Objects.requireNonNullElse(
          Version.class.getPackage().getImplementationVersion(), "development");

  private Version() {}

  /** Returns why this version refuses a cluster in which {@code subject} runs an old release. */
  public static String describeUpgradePath(String subject) {
    return "%s is older than 0.2.1, so the cluster cannot run version %s; upgrade to 0.2.1 first"
        .formatted(subject, CURRENT);
  }
}
