package io.faro.coordinator.membership;

import io.faro.coordinator.state.Checks;
import io.faro.transport.proto.MountPoint;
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
    for (MountPoint mount : request.getMountPointsList()) {
      for (MountPoint previousMount : previous.getMountPointsList()) {
        if (previousMount.getDataDirectory().equals(mount.getDataDirectory())
            && isBelow(previousMount.getPath(), mount.getPath())) {
          throw Checks.newPreconditionFailure(
              "data directory %s is empty, and %s is not mounted; mount its disk, or run 'faro server remove %s' to add the server as a new one"
                  .formatted(
                      Checks.sanitize(mount.getDataDirectory()),
                      Checks.sanitize(previousMount.getPath()),
                      request.getName()));
        }
      }
    }
  }

  private static boolean isBelow(String path, String ancestor) {
    return !path.equals(ancestor)
        && path.startsWith(ancestor.endsWith("/") ? ancestor : ancestor + "/");
  }
}
