package io.faro.testing.faults;

import io.faro.cli.node.ServerMain;
import io.faro.core.runtime.EventLoop;
import io.faro.core.runtime.SystemPlatform;
import java.nio.file.Path;

/** Runs the real server, with a network and disks that follow its {@link NodeFaults}. */
public final class FaultyServerMain {
  private FaultyServerMain() {}

  public static void main(String[] arguments) {
    Path configurationFile = Path.of(arguments[0]);
    EventLoop loop = new SystemPlatform().newEventLoop("faults");
    ServerMain.run(
        arguments,
        files -> {
          FaultyFileAccess faultyFiles = new FaultyFileAccess(files);
          NodeFaults.followFaults(
              configurationFile, loop, faults -> faultyFiles.setFault(faults.disk()));
          return faultyFiles;
        },
        network -> FaultyNetwork.ofNode(network, configurationFile, loop));
  }
}
