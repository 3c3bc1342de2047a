package io.faro.testing.faults;

import io.faro.cli.local.LocalCluster;
import io.faro.cli.local.LocalNode;
import java.io.IOException;
import java.nio.file.Path;

/** Fills and frees all disks of a cluster whose servers run {@link FaultyServerMain}. */
public final class FullDisks {
  private FullDisks() {}

  public static void setFull(LocalCluster cluster, boolean full) throws IOException {
    for (LocalNode server : cluster.getServers()) {
      DiskFault fault =
          new DiskFault(
              full ? DiskFault.Type.FULL : DiskFault.Type.NONE,
              server.getDataDirectories().stream().map(Path::toString).toList());
      new NodeFaults(NetworkFault.NONE, fault).store(server.getConfigurationFile());
    }
  }
}
