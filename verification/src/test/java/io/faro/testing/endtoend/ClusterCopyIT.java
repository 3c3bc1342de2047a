package io.faro.testing.endtoend;

import static io.faro.testing.endtoend.EndToEndTestBase.assertCorrect;
import static io.faro.testing.endtoend.EndToEndTestBase.createJob;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.faro.cli.local.LocalCluster;
import io.faro.cli.local.LocalClusterSpec;
import io.faro.cli.local.LocalNode;
import io.faro.core.LocalFiles;
import io.faro.storage.object.ObjectStore;
import io.faro.testing.harness.NodeMains;
import io.faro.testing.harness.NodeMetrics;
import io.faro.testing.harness.Nodes;
import io.faro.testing.harness.ObjectStoreService;
import io.faro.testing.harness.ThrottledServerMain;
import io.faro.testing.load.FaroEngine;
import io.faro.testing.load.JobSpec;
import io.faro.testing.load.ShuffleJob;
import io.faro.transport.AdminMethods;
import io.faro.transport.proto.CoordinatorRequest;
import io.faro.transport.proto.RemoveServerRequest;
import io.faro.transport.proto.ServerStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A cluster, and one that is recovered from a copy of its coordinator, with one SeaweedFS. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ClusterCopyIT {
  private static final long DISK_BYTES = 32 << 20;
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @TempDir Path directory;

  @Test
  void copyDeletesNoObjectOfAnApplicationThatExpiresInIt() throws Exception {
    assumeTrue(ObjectStoreService.findProgram().isPresent(), "SeaweedFS is not on PATH");
    try (ObjectStoreService service = new ObjectStoreService();
        LocalCluster original = LocalCluster.start(createSpec("original", service, "10m"));
        LocalCluster copy = LocalCluster.create(createSpec("copy", service, "5s"));
        FaroEngine engine =
            FaroEngine.open(original.getClientProperties(), new FaroEngine.Topology(1, 2, 2))) {
      // The original would delete the objects that have only failed attempts.
      JobSpec spec =
          createJob(1, 2 * DISK_BYTES).withExtraAttempts(new JobSpec.ExtraAttempts(0, 0));
      ShuffleJob job = engine.registerJob(spec);
      job.writeMaps().join();
      List<ObjectStore.Entry> objects = service.listObjects();
      assertThat(objects).isNotEmpty();

      restoreCoordinator(original.getCoordinators().get(0), copy.getCoordinators().get(0));
      startCopy(copy, original);
      await().atMost(TIMEOUT).until(() -> countPendingDeletions(copy) >= objects.size());

      assertCorrect(spec, job.readPartitions());
      assertThat(service.listObjects()).containsAll(objects);
      job.deleteShuffle().join();
      await().atMost(TIMEOUT).until(() -> service.listObjects().isEmpty());
    }
  }

  private LocalClusterSpec createSpec(
      String name, ObjectStoreService service, String leaseTimeout) {
    LocalClusterSpec.Builder spec =
        LocalClusterSpec.builder(directory.resolve(name))
            .serverCount(2)
            .coordinatorCount(1)
            .coordinatorOption("lease-timeout", leaseTimeout)
            .serverOption("buffer-size", "16m")
            .serverJvmOptions(ThrottledServerMain.createJvmOptions(0, DISK_BYTES))
            .serverJvmOptions("-Xmx256m");
    service.getServerOptions().forEach(spec::serverOption);
    return NodeMains.ofServer(ThrottledServerMain.class).applyTo(spec.build());
  }

  private static void restoreCoordinator(LocalNode source, LocalNode target) throws IOException {
    Path targetDirectory = target.getDataDirectories().get(0);
    LocalFiles.deleteRecursively(targetDirectory);
    Nodes.killAndHold(source);
    Nodes.copyDirectory(source.getDataDirectories().get(0), targetDirectory);
    source.release();
    Nodes.recoverCoordinator(target);
  }

  /** Its servers have the names of the original's, and so join after their removal. */
  private static void startCopy(LocalCluster copy, LocalCluster original) throws Exception {
    FutureTask<Void> start =
        new FutureTask<>(
            () -> {
              copy.startNodes();
              return null;
            });
    new Thread(start).start();
    await().atMost(TIMEOUT).until(copy.getCoordinators().get(0)::isReady);
    for (ServerStatus server : copy.getAdminClient().getStatus().getServersList()) {
      copy.getAdminClient()
          .call(
              AdminMethods.REMOVE_SERVER,
              RemoveServerRequest.newBuilder().setServer(server.getName()).setForce(true).build());
    }
    String address = original.getCoordinators().get(0).getAddress().toString();
    copy.getAdminClient()
        .call(
            AdminMethods.REMOVE_COORDINATOR,
            CoordinatorRequest.newBuilder().setAddress(address).build());
    start.get();
  }

  private static double countPendingDeletions(LocalCluster cluster)
      throws IOException, InterruptedException {
    double count = 0;
    for (LocalNode server : cluster.getServers()) {
      count += NodeMetrics.fetchValue(cluster, server, "faro_server_pending_object_deletions");
    }
    return count;
  }
}
