package io.faro.core.placement;

import io.faro.core.Address;

/**
 * A server in the cluster map.
 *
 * @param serverId positive, and never reused
 * @param domain the upgrade domain, which never changes
 * @param repairEpoch rises whenever the server may have lost blocks: after a crash, a failed disk,
 *     or a return with an old or empty disk
 */
public record Member(int serverId, Address address, int domain, Status status, long repairEpoch) {
  /** What the coordinator last recorded. Clients treat it as a hint. */
  public enum Status {
    ACTIVE,
    /** Under a maintenance lock. Its blocks are safe on disk and are not repaired. */
    MAINTENANCE,
    /** Silent, or past its maintenance lock's deadline. Its blocks are repaired elsewhere. */
    DEAD,
    /** Copying its blocks away. It serves reads and takes no writes. */
    DECOMMISSIONING
  }
}
