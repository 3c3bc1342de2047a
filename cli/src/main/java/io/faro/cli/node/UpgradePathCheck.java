package io.faro.cli.node;

import io.faro.core.FeatureLevel;
import io.faro.core.Version;
import io.faro.transport.proto.ClusterStatus;
import io.faro.transport.proto.CoordinatorStatus;
import io.faro.transport.proto.ServerStatus;
import java.io.IOException;

/** Refuses the upgrade of a cluster in which a process before 0.2.1 runs. */
final class UpgradePathCheck {
  private UpgradePathCheck() {}

  static void checkVersions(ClusterStatus cluster) throws IOException {
    for (CoordinatorStatus coordinator : cluster.getCoordinatorsList()) {
      checkVersion("coordinator " + coordinator.getAddress(), coordinator.getVersion());
    }
    for (ServerStatus server : cluster.getServersList()) {
      if (server.getLive()) {
        checkVersion("server '" + server.getName() + "'", server.getVersion());
      }
    }
  }

  private static void checkVersion(String subject, String version) throws IOException {
    if (FeatureLevel.V0_2_1.excludesVersion(version)) {
      throw new IOException(Version.describeUpgradePath(subject));
    }
  }
}
