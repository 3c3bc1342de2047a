package io.faro.testing.harness;

import io.faro.cli.local.LocalClusterSpec;
import io.faro.cli.node.CoordinatorMain;
import io.faro.cli.node.ServerMain;

/** The main classes that a local cluster's nodes run, which may wrap their disks and network. */
public record NodeMains(Class<?> server, Class<?> coordinator) {
  public static final NodeMains PRODUCTION = ofServer(ServerMain.class);

  public static NodeMains ofServer(Class<?> server) {
    return new NodeMains(server, CoordinatorMain.class);
  }

  public LocalClusterSpec applyTo(LocalClusterSpec spec) {
    return new LocalClusterSpec(
        spec.directory(),
        replaceMainClass(spec.servers(), server),
        replaceMainClass(spec.coordinators(), coordinator),
        spec.dataDirectoryCount(),
        spec.restartDelay(),
        spec.versionsDirectory());
  }

  private static LocalClusterSpec.Nodes replaceMainClass(
      LocalClusterSpec.Nodes nodes, Class<?> mainClass) {
    return new LocalClusterSpec.Nodes(
        nodes.count(),
        nodes.options(),
        nodes.optionsByIndex(),
        mainClass.getName(),
        nodes.jvmOptions());
  }
}
