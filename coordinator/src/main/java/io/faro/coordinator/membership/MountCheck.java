package io.faro.coordinator.membership;

import io.faro.coordinator.state.Checks;
import io.faro.transport.proto.RegisterServerRequest;

/**
 * Tells unmounted disks from erased ones. Both look empty to their server, which would report its
 * blocks as lost and acknowledge new ones on the file system below the mount points.
 */
final class MountCheck {
  private MountCheck() {}

  /** Throws if {@code request} has no identity, and lacks a mount that {@code previous} had. */
  static void checkMounts(RegisterServerRequest previous, RegisterServerRequest request) {
    if (request.getServerId() != 0) {
      return;
    }
    request
        .getMountPointsMap()
        .forEach(
            (directory, mountPoint) -> {
              String previousMountPoint = previous.getMountPointsOrDefault(directory, mountPoint);
              String prefix = mountPoint.endsWith("/") ? mountPoint : mountPoint + "/";
              if (!previousMountPoint.equals(mountPoint) && previousMountPoint.startsWith(prefix)) {
                throw Checks.newPreconditionFailure(
                    "data directory %s is empty, and %s is not mounted; mount its disk, or run 'faro server remove %s' to add the server as a new one"
                        .formatted(
                            Checks.sanitize(directory),
                            Checks.sanitize(previousMountPoint),
                            request.getName()));
              }
            });
  }
}
