package io.faro.storage;

/** The ids that bind data directories to one server of one cluster. */
public record ServerIdentity(String clusterId, int serverId) {
  /** The identity of directories whose server has not registered yet. */
  public static final ServerIdentity UNASSIGNED = new ServerIdentity("", 0);
}
