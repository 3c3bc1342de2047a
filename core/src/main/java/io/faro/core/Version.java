package io.faro.core;

import java.util.Objects;

/** The version of this build. */
public final class Version {
  /** From the jar's manifest; {@code development} if the classes are not in a jar. */
  public static final String CURRENT =
      Objects.requireNonNullElse(
          Version.class.getPackage().getImplementationVersion(), "development");

  private Version() {}
}
