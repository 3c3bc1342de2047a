package io.faro.testing.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.faro.cli.admin.AdminClient;
import io.faro.cli.admin.AdminOptions;
import io.faro.cli.local.LocalCluster;
import io.faro.cli.local.LocalClusterSpec;
import io.faro.cli.local.LocalNode;
import io.faro.cli.output.StatusText;
import io.faro.testing.harness.NodeMains;
import io.faro.testing.harness.NodeMetrics;
import io.faro.transport.AdminMethods;
import io.faro.transport.Methods;
import io.faro.transport.proto.ApplicationRequest;
import io.faro.transport.proto.RegisterApplicationRequest;
import io.faro.transport.proto.RegisterApplicationResponse;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Real processes whose disks report no free space. */
class FullDisksIT {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  @TempDir Path directory;

  @Test
  void everyViewNamesFullDisksUntilSpaceIsFree() throws Exception {
    try (LocalCluster cluster =
            LocalCluster.start(
                NodeMains.ofServer(FaultyServerMain.class)
                    .applyTo(LocalClusterSpec.builder(directory).serverCount(2).build()));
        AdminClient driver = AdminOptions.createClient(cluster.getClientProperties(), TIMEOUT)) {
      AdminClient admin = cluster.getAdminClient();
      ClusterControl control = new ClusterControl(cluster);
      for (LocalNode server : cluster.getServers()) {
        control.setFault(
            server, new DiskFault(DiskFault.Type.FULL, ClusterControl.listDirectories(server)));
      }

      await()
          .atMost(TIMEOUT)
          .untilAsserted(
              () ->
                  assertThat(StatusText.formatCluster(admin.getStatus()))
                      .contains("DISKS FULL", "disks_full: 2", "data-1 is full")
                      .doesNotContain("draining"));
      assertThat(StatusText.formatDisks(admin.getStatus().getServersList()))
          .contains(" full ")
          .doesNotContain("healthy");
      RegisterApplicationResponse registration =
          driver.call(
              Methods.REGISTER_APPLICATION,
              RegisterApplicationRequest.newBuilder()
                  .setRequestId("r")
                  .setExternalId("job")
                  .build());
      assertThat(registration.getLease().getDisksFull()).isTrue();
      ApplicationRequest request = ApplicationRequest.newBuilder().setApplication("job").build();
      assertThat(StatusText.formatApplication(admin.call(AdminMethods.GET_APPLICATION, request)))
          .contains("DISKS FULL");
      assertThat(fetchCoordinatorMetrics(cluster))
          .contains("faro_coordinator_disks_full 1", "faro_coordinator_servers_with_full_disks 2");

      for (LocalNode server : cluster.getServers()) {
        control.clearFaults(server);
      }
      await().atMost(TIMEOUT).until(() -> !admin.getStatus().getDisksFull());
    }
  }

  private static String fetchCoordinatorMetrics(LocalCluster cluster)
      throws IOException, InterruptedException {
    return NodeMetrics.fetchText(cluster, cluster.getCoordinators().get(0));
  }
}
