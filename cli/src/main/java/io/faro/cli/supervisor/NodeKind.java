package io.faro.cli.supervisor;

import java.util.Locale;

/** The two kinds of long-running process. */
public enum NodeKind {
  SERVER("io.faro.cli.node.ServerMain"),
  COORDINATOR("io.faro.cli.node.CoordinatorMain");

  private final String mainClass;

  NodeKind(String mainClass) {
    this.mainClass = mainClass;
  }

  public String getLabel() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Returns the class that a supervisor starts. Supervisors of older versions rely on its name. */
  public String getMainClass() {
    return mainClass;
  }
}
