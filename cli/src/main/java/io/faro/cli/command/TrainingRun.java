package io.faro.cli.command;

import ch.qos.logback.classic.Level;
import io.faro.cli.config.Logging;
import io.faro.cli.local.LocalCluster;
import io.faro.cli.local.LocalClusterSpec;
import io.faro.cli.local.LocalNode;
import io.faro.cli.supervisor.ClassDataArchive;
import io.faro.core.LocalFiles;
import io.faro.core.runtime.Platform;
import io.faro.core.runtime.SystemPlatform;
import io.faro.storage.BlockStore;
import io.faro.storage.LocalBlockStore;
import io.faro.storage.ServerIdentity;
import io.faro.storage.StorageSettings;
import io.faro.storage.file.LocalFileAccess;
import io.faro.transport.proto.ServerStatus;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Loads the classes of a start-up, by running a coordinator, a server and commands in one JVM. */
final class TrainingRun {
  private static final long POLL_INTERVAL_MILLIS = 50;

  private TrainingRun() {}

  /** Runs this class in another JVM, and returns the archive of its classes. */
  static Path archiveClasses() throws IOException, InterruptedException {
    Path directory = Files.createTempDirectory("faro-training");
    try {
      return ClassDataArchive.create(TrainingRun.class, directory);
    } finally {
      LocalFiles.deleteRecursively(directory);
    }
  }

  /** Takes an empty directory. It ends with a halt, because the nodes hold no data to flush. */
  public static void main(String[] args) {
    Logging.configure(Level.ERROR);
    int exitCode = CommandFailure.EXIT_FAILED;
    try (LocalCluster cluster =
        LocalCluster.create(LocalClusterSpec.builder(Path.of(args[0])).serverCount(1).build())) {
      startNode("coordinator", cluster.getCoordinators().get(0));
      assignIdentity(cluster);
      startNode("server", cluster.getServers().get(0));
      while (cluster.getAdminClient().getStatus().getServersList().stream()
          .noneMatch(ServerStatus::getLive)) {
        Thread.sleep(POLL_INTERVAL_MILLIS);
      }
      exitCode =
          runCommand("status", "--dir", args[0]) + runCommand("status", "--json", "--dir", args[0]);
    } catch (IOException | InterruptedException | RuntimeException e) {
      System.err.println(e);
    }
    Runtime.getRuntime().halt(exitCode);
  }

  /** Only a server with an identity serves the pushes and reads of its warm-up. */
  private static void assignIdentity(LocalCluster cluster) {
    String clusterId = cluster.getAdminClient().getStatus().getClusterId();
    StorageSettings settings =
        StorageSettings.of(cluster.getServers().get(0).getDataDirectories(), 16 << 20);
    try (Platform platform = new SystemPlatform();
        BlockStore store =
            LocalBlockStore.open(
                    settings,
                    platform,
                    new LocalFileAccess(false),
                    ByteBufAllocator.DEFAULT,
                    BlockStore.Listener.NONE)
                .join()) {
      store.assignIdentity(new ServerIdentity(clusterId, 1)).join();
    }
  }

  private static void startNode(String command, LocalNode node) {
    Runnable task =
        () -> {
          runCommand(command, "run", "--config", node.getConfigurationFile().toString());
          Runtime.getRuntime().halt(CommandFailure.EXIT_FAILED);
        };
    new Thread(task).start();
  }

  private static int runCommand(String... arguments) {
    return FaroCommand.createCommandLine().execute(arguments);
  }
}
