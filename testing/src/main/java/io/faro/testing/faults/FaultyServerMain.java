package io.faro.testing.faults;

import io.faro.cli.node.ServerMain;
import io.faro.core.runtime.EventLoop;
import io.faro.core.runtime.SystemPlatform;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;

/** Runs the real server, with a network and disks that follow its {@link ServerFaults}. */
public final class FaultyServerMain {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  private interface FaultConsumer {
    void accept(ServerFaults faults) throws IOException;
  }

  private FaultyServerMain() {}

  public static void main(String[] arguments) {
    Path configurationFile = Path.of(arguments[0]);
    EventLoop loop = new SystemPlatform().newEventLoop("faults");
    ServerMain.run(
        arguments,
        files -> {
          FaultyFileAccess faultyFiles = new FaultyFileAccess(files);
          followFaults(configurationFile, loop, faults -> faultyFiles.setFault(faults.disk()));
          return faultyFiles;
        },
        network -> {
          FaultyNetwork faultyNetwork = new FaultyNetwork(network, configurationFile.hashCode());
          followFaults(configurationFile, loop, faults -> faultyNetwork.setFault(faults.network()));
          return faultyNetwork;
        });
  }

  private static void followFaults(Path configurationFile, EventLoop loop, FaultConsumer consumer) {
    loop.scheduleRepeating(
        POLL_INTERVAL,
        () -> {
          try {
            consumer.accept(ServerFaults.load(configurationFile));
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
  }
}
