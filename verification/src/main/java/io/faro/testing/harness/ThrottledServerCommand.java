package io.faro.testing.harness;

import io.faro.cli.command.Supervision;
import io.faro.cli.supervisor.NodeKind;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Runs one server of a cluster that spans machines. */
@Command(
    name = "throttled-server",
    mixinStandardHelpOptions = true,
    description = {
      "As 'faro server supervise', on a disk throttled to 5 MiB/s.",
      "FARO_JAVA_OPTS=-Dfaro.disk-bandwidth=SIZE selects another bandwidth."
    })
public final class ThrottledServerCommand implements Callable<Integer> {
  @Mixin private Supervision supervision = new Supervision();

  @Override
  public Integer call() throws IOException, InterruptedException {
    return supervision.superviseNode(NodeKind.SERVER, ThrottledServerMain.class.getName());
  }
}
