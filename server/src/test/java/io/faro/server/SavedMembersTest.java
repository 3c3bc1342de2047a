package io.faro.server;

import static io.faro.server.TestCluster.waitUntil;

import io.faro.transport.Methods;
import io.faro.transport.auth.Principal;
import io.faro.transport.auth.Role;
import io.faro.transport.proto.DiskRequest;
import java.nio.file.Files;
import java.nio.file.Path;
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
}
