package io.faro.server;

import static io.faro.server.TestCluster.waitUntil;

import io.faro.transport.Methods;
import io.faro.transport.auth.Principal;
import io.faro.transport.auth.Role;
import io.faro.transport.proto.DiskRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SavedMembersTest extends ClusterFixture {
  @Test
  void addedDiskGetsTheSavedMap(@TempDir Path directory) {
    cluster.startServers(1);

    cluster
        .connect(1, Principal.of(Role.ADMIN))
        .call(Methods.ADD_DISK, DiskRequest.newBuilder().setPath(directory.toString()).build());

    waitUntil(() -> Files.exists(directory.resolve("members")));
  }

  @Test
  void diskThatReplacesADrainedOneGetsTheSavedMap(@TempDir Path directory) throws IOException {
    addedDiskGetsTheSavedMap(directory);
    TestClient admin = cluster.connect(1, Principal.of(Role.ADMIN));
    DiskRequest request = DiskRequest.newBuilder().setPath(directory.toString()).build();
    admin.call(Methods.DRAIN_DISK, request);
    waitUntil(
        () ->
            coordinator.getHeartbeat(1).getLoad().getDisksList().stream()
                .anyMatch(disk -> disk.getState().equals("drained")));
    // The next heartbeat shows that the server has processed the answer to that one.
    coordinator.raiseRepairEpoch(1);
    waitUntil(() -> coordinator.knowsCurrentMap(1));
    try (Stream<Path> files = Files.list(directory)) {
      files.forEach(file -> file.toFile().delete());
    }

    admin.call(Methods.ADD_DISK, request);

    waitUntil(() -> Files.exists(directory.resolve("members")));
  }
}
