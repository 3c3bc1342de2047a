package io.faro.cli.node;

import io.faro.cli.admin.AdminClient;
import io.faro.cli.supervisor.NodeClients;
import io.faro.cli.supervisor.NodeKind;
import io.faro.core.FeatureLevel;
import io.faro.core.Version;
import io.faro.core.config.Configuration;
import io.faro.transport.auth.Role;
import io.faro.transport.proto.ClusterStatus;
import io.faro.transport.proto.CoordinatorStatus;
import io.faro.transport.proto.ServerStatus;
import io.faro.transport.rpc.RpcException;
import java.io.IOException;

/** Refuses the upgrade of a cluster in which a process before 0.2.1 runs. */
final class UpgradePathCheck {
  private UpgradePathCheck() {}

  /** Asks the group of the coordinator that has {@code configuration}. */
  static void checkCluster(Configuration configuration) throws IOException {
    try (AdminClient client =
        NodeClients.createClient(
            NodeKind.COORDINATOR, configuration, Role.MONITOR, ReachabilityCheck.TIMEOUT)) {
      checkVersions(client.getStatus());
    } catch (RpcException e) {
      throw new IOException("it cannot get the cluster's versions: " + e.getMessage(), e);
    }
  }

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
