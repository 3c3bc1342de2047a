package io.faro.server;

import io.faro.core.Address;
import io.faro.core.NodeLifecycle;
import io.faro.core.config.Configuration;
import io.faro.core.config.ConfigurationException;
import io.faro.core.runtime.Futures;
import io.faro.core.runtime.Platform;
import io.faro.core.runtime.SystemPlatform;
import io.faro.server.s3.S3Options;
import io.faro.server.s3.S3Preflight;
import io.faro.storage.file.FileAccess;
import io.faro.storage.file.LocalFileAccess;
import io.faro.transport.VersionCheckHandler;
import io.faro.transport.auth.KeyRing;
import io.faro.transport.auth.ReloadingValue;
import io.faro.transport.http.HttpEndpoint;
import io.faro.transport.net.CertificateCheck;
import io.faro.transport.net.NettyNetwork;
import io.faro.transport.net.Network;
import io.faro.transport.net.Tls;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a {@link ShuffleServer} as the only job of a JVM. */
public final class ServerProcess {
  private static final Logger LOG = LoggerFactory.getLogger(ServerProcess.class);

  private final Configuration configuration;
  private final NodeLifecycle lifecycle;
  private final CompletableFuture<Void> stopSignal = new CompletableFuture<>();
  private final CompletableFuture<Integer> exitCode = new CompletableFuture<>();

  private ServerProcess(Configuration configuration, NodeLifecycle lifecycle) {
    this.configuration = configuration;
    this.lifecycle = lifecycle;
  }

  /**
   * Throws {@link ConfigurationException} if a server with {@code configuration} could not serve.
   */
  public static void checkConfiguration(Configuration configuration) {
    ServerSettings settings = ServerOptions.toSettings(configuration);
    KeyRing.load(configuration.get(ServerOptions.CLUSTER_KEY_FILE));
    CertificateCheck.checkCertificate(
        configuration,
        Objects.requireNonNullElse(settings.advertisedAddress(), settings.listenAddress()));
  }

  /**
   * Checks and warms up a process that will take over from a running one. It touches none of the
   * server's data directories and ports, and throws if this version could not serve.
   */
  public static void prepareTakeover(Configuration configuration, Path scratchDirectory) {
    checkConfiguration(configuration);
    ServerSettings settings = ServerOptions.toSettings(configuration);
    try (NettyNetwork network = openNetwork(configuration)) {
      ScratchServer.run(
          scratchDirectory,
          new LocalFileAccess(configuration.get(ServerOptions.DIRECT_IO)),
          network,
          Objects.requireNonNullElse(settings.advertisedAddress(), settings.listenAddress())
              .host());
    }
    S3Preflight.warmUp(configuration);
    // Frees the scratch store's direct buffers, and shrinks the heap for the wait.
    System.gc();
  }

  public static FileAccess openFiles(Configuration configuration) {
    return new LocalFileAccess(
        configuration.get(ServerOptions.DIRECT_IO),
        ServerOptions.findBufferDirectory(configuration));
  }

  public static NettyNetwork openNetwork(Configuration configuration) {
    return new NettyNetwork(Runtime.getRuntime().availableProcessors(), Tls.forNode(configuration));
  }

  /**
   * Serves until a drain order or SIGTERM has completed a planned stop, and returns one of the exit
   * codes of {@link NodeLifecycle}. The caller then exits the JVM with it.
   *
   * @param configuration of {@link ServerOptions#ALL}
   * @param httpNetwork serves the HTTP endpoint, has the sockets of {@code rpcNetwork}, and is
   *     closed after a planned stop
   */
  public static int run(
      Configuration configuration,
      NodeLifecycle lifecycle,
      FileAccess files,
      Network rpcNetwork,
      NettyNetwork httpNetwork) {
    ServerProcess process = new ServerProcess(configuration, lifecycle);
    Runtime.getRuntime().addShutdownHook(new Thread(process::stopAndHalt, "faro-stop"));
    try {
      process.exitCode.complete(process.serveRequests(files, rpcNetwork, httpNetwork));
    } catch (ConfigurationException e) {
      LOG.error("Invalid configuration: {}", e.getMessage());
      process.exitCode.complete(NodeLifecycle.EXIT_MISCONFIGURED);
    } catch (IOException | CompletionException e) {
      LOG.error("The server cannot run: {}", Futures.describeFailure(e));
      LOG.debug("Stack trace", e);
    } finally {
      process.exitCode.complete(NodeLifecycle.EXIT_FAILED);
    }
    return process.exitCode.join();
  }

  private static String readBootId() {
    try {
      return Files.readString(Path.of("/proc/sys/kernel/random/boot_id")).strip();
    } catch (IOException e) {
      LOG.debug("The host has no boot id", e);
      return "";
    }
  }

  private int serveRequests(FileAccess files, Network rpcNetwork, NettyNetwork httpNetwork)
      throws IOException {
    Overlap overlap =
        new Overlap(
            lifecycle.findPredecessor().orElse(null),
            lifecycle.findSuccessor().orElse(null),
            httpNetwork::setPortSharing,
            lifecycle.followsCrash(),
            readBootId());
    // A successor is warm, and may not write to the buffer yet.
    var warmUp = overlap.predecessor() == null ? WarmUp.start() : null;
    ServerSettings settings = ServerOptions.toSettings(configuration);
    Supplier<KeyRing> keyRing =
        ReloadingValue.of(configuration.get(ServerOptions.CLUSTER_KEY_FILE), KeyRing::load);
    Platform platform = new SystemPlatform(this::onTaskFailure);
    ShuffleServer server =
        ShuffleServer.start(
                settings,
                platform,
                rpcNetwork,
                files,
                S3Options.openStore(configuration),
                keyRing,
                overlap,
                (service, store) -> {
                  VersionCheckHandler.register(service, platform, lifecycle);
                  return warmUp == null
                      ? CompletableFuture.completedFuture(null)
                      : warmUp.apply(service, store);
                })
            .join();
    stopSignal.thenRun(() -> server.requestStop(lifecycle.isRestartExpected()));
    startHttpEndpoint(server, platform, httpNetwork, keyRing);
    CompletableFuture<Termination> terminated = server.getTerminationFuture();
    CompletableFuture.anyOf(server.getReadyFuture(), terminated).join();
    if (server.getReadyFuture().isDone()) {
      lifecycle.onReady();
    }
    Termination termination = terminated.join();
    // The JVM's exit waits 300 ms for threads in native code, such as I/O threads in epoll_wait.
    httpNetwork.close();
    if (!termination.refusal().isEmpty()) {
      return NodeLifecycle.EXIT_REMOVED;
    }
    if (!termination.targetVersion().isEmpty()) {
      lifecycle.onUpgrade(termination.targetVersion());
    }
    LOG.info("Stopped");
    return NodeLifecycle.EXIT_STOPPED;
  }

  /** The server may already hold acknowledged blocks, so a failure stops it as planned. */
  private void startHttpEndpoint(
      ShuffleServer server, Platform platform, NettyNetwork network, Supplier<KeyRing> keyRing) {
    Optional<Address> address = configuration.find(ServerOptions.HTTP_ADDRESS);
    if (address.isEmpty()) {
      return;
    }
    try {
      HttpEndpoint.listen(network, address.get(), keyRing, ServerRoutes.create(server, platform));
    } catch (IOException e) {
      server.requestStop(/* restartExpected= */ false);
      server.getTerminationFuture().join();
      throw new CompletionException(new UncheckedIOException(e.getMessage(), e));
    }
  }

  /** After an error such as a full heap, no state can be trusted: crash, and let repair work. */
  private void onTaskFailure(Thread thread, Throwable failure) {
    try {
      LOG.error("A task on thread {} failed", thread.getName(), failure);
    } finally {
      if (failure instanceof Error) {
        Runtime.getRuntime().halt(NodeLifecycle.EXIT_FAILED);
      }
    }
  }

  /** Runs on SIGTERM or SIGINT. Without the halt, the exit code would be that of the signal. */
  private void stopAndHalt() {
    stopSignal.complete(null);
    Runtime.getRuntime().halt(exitCode.join());
  }
}
