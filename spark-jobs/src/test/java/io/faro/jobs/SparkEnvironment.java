package io.faro.jobs;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import ch.qos.logback.classic.Level;
import io.faro.cli.config.Logging;
import io.faro.cli.local.LocalCluster;
import io.faro.cli.local.LocalClusterSpec;
import io.faro.cli.local.LocalNode;
import io.faro.testing.harness.Nodes;
import io.faro.testing.harness.TemporaryDirectory;
import io.faro.testing.spark.SparkSetup;
import io.faro.transport.Methods;
import io.faro.transport.proto.Empty;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.ParameterContext;
import org.junit.jupiter.api.extension.ParameterResolutionException;
import org.junit.jupiter.api.extension.ParameterResolver;

/**
 * The processes that the tests of one JVM share: a Faro cluster and one JVM with the shaded plugin
 * for each Spark release. The JVMs log to a directory in {@code target/spark-logs} that is named
 * after the first test class.
 */
final class SparkEnvironment implements AutoCloseable {
  static final int SERVER_COUNT = 3;

  private final TemporaryDirectory directory = new TemporaryDirectory();
  private final LocalCluster cluster;
  private final Path logDirectory;
  private final Map<Integer, RemoteSpark> sparkByVersion = new HashMap<>();

  private SparkEnvironment(String className) throws IOException, InterruptedException {
    logDirectory = Path.of("target", "spark-logs", className);
    Logging.configure(Level.WARN);
    cluster =
        LocalCluster.start(
            LocalClusterSpec.builder(directory.getPath().resolve("cluster"))
                .serverCount(SERVER_COUNT)
                .build());
  }

  /** Returns the JVM of Spark 3 or 4. */
  RemoteSpark getSpark(int majorVersion) throws IOException {
    if (!sparkByVersion.containsKey(majorVersion)) {
      sparkByVersion.put(
          majorVersion,
          new RemoteSpark(
              RemoteSpark.createSetup(majorVersion).addFaroPlugin(cluster.getClientProperties()),
              logDirectory.resolve("spark-" + majorVersion)));
    }
    return sparkByVersion.get(majorVersion);
  }

  /** Starts a JVM of Spark with Comet, which the caller closes. */
  RemoteSpark startComet(String name, Path... firstClassPathEntries) throws IOException {
    SparkSetup setup = RemoteSpark.createSetup(SparkSetup.getBundledCometHome());
    Stream.of(firstClassPathEntries).forEach(setup::addClassPath);
    setup.addFaroPlugin(cluster.getClientProperties()).enableComet();
    return new RemoteSpark(setup, logDirectory.resolve(name));
  }

  LocalCluster getCluster() {
    return cluster;
  }

  Path createDirectory() throws IOException {
    return Files.createTempDirectory(directory.getPath(), null);
  }

  String readClientCredential() throws IOException {
    return Files.readString(Path.of(cluster.getClientProperties().get("credential-file"))).strip();
  }

  /** Sends SIGKILL to a server, which stays down until {@link #restartServers}. */
  void killServer(int index) {
    Nodes.killAndHold(cluster.getServers().get(index));
  }

  /** Kills every server after a flush, without which blocks that are only in memory are lost. */
  void flushAndKillServers() {
    for (LocalNode server : cluster.getServers()) {
      cluster
          .getAdminClient()
          .callNode(server.getAddress(), Methods.FLUSH, Empty.getDefaultInstance());
    }
    cluster.getServers().forEach(Nodes::killAndHold);
  }

  void restartServers() throws IOException, InterruptedException {
    cluster.getServers().forEach(LocalNode::release);
    cluster.awaitServing();
  }

  /** Kills every server and restarts it with empty disks. */
  void eraseServers() throws IOException, InterruptedException {
    for (LocalNode server : cluster.getServers()) {
      Nodes.killAndHold(server);
      Nodes.eraseDataDirectories(server);
    }
    restartServers();
  }

  /** Kills every server, changes each occurrence of {@code text} in its files, and restarts it. */
  void corruptStoredText(String text) throws IOException, InterruptedException {
    for (LocalNode server : cluster.getServers()) {
      Nodes.killAndHold(server);
      for (Path dataDirectory : server.getDataDirectories()) {
        try (Stream<Path> files = Files.walk(dataDirectory)) {
          for (Path file : files.filter(Files::isRegularFile).toList()) {
            String content = Files.readString(file, ISO_8859_1);
            if (content.contains(text)) {
              Files.writeString(file, content.replace(text, "?".repeat(text.length())), ISO_8859_1);
            }
          }
        }
      }
    }
    restartServers();
  }

  /** Erases the servers when {@code arrivalCount} threads wait at {@code gate}, then opens it. */
  void eraseServersAtGate(Gate gate, int arrivalCount, Future<?> job)
      throws IOException, InterruptedException {
    gate.awaitArrivals(arrivalCount, job);
    eraseServers();
    gate.open();
  }

  @Override
  public void close() {
    sparkByVersion.values().forEach(RemoteSpark::close);
    cluster.close();
    directory.close();
  }

  /** Supplies the environment as a parameter, and closes it after the last test. */
  static final class Resolver implements ParameterResolver {
    @Override
    public boolean supportsParameter(ParameterContext parameter, ExtensionContext context) {
      return parameter.getParameter().getType() == SparkEnvironment.class;
    }

    @Override
    public Object resolveParameter(ParameterContext parameter, ExtensionContext context) {
      return context
          .getRoot()
          .getStore(ExtensionContext.Namespace.GLOBAL)
          .getOrComputeIfAbsent(
              SparkEnvironment.class,
              key -> startEnvironment(context.getRequiredTestClass().getSimpleName()));
    }

    private static SparkEnvironment startEnvironment(String className) {
      try {
        return new SparkEnvironment(className);
      } catch (IOException | InterruptedException e) {
        throw new ParameterResolutionException("cannot start the cluster of " + className, e);
      }
    }
  }
}
