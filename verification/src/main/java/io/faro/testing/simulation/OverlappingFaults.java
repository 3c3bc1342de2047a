package io.faro.testing.simulation;

import io.faro.testing.history.Impact;
import io.faro.testing.simulation.SimulatedFaults.Kind;
import io.faro.testing.support.SimulatedDisks.Condition;
import io.faro.transport.proto.MemberStatus;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/**
 * The faults that leave a server running, but with hidden blocks or without its membership: alone,
 * during a repair, and during a decommission.
 */
final class OverlappingFaults {
  private final SimulatedCluster cluster;
  private final SimulatedLoad load;
  private final RepairMonitor monitor;
  private final MembershipFaults membershipFaults;

  OverlappingFaults(
      SimulatedCluster cluster,
      SimulatedLoad load,
      RepairMonitor monitor,
      MembershipFaults membershipFaults) {
    this.cluster = cluster;
    this.load = load;
    this.monitor = monitor;
    this.membershipFaults = membershipFaults;
  }

  List<Kind> listKinds() {
    return List.of(
        new Kind("bad-sector", Impact.MASKED, this::damageSector),
        new Kind("crash-while-cut-off", Impact.MASKED, this::crashWhileCutOff),
        new Kind("removed-while-cut-off", Impact.MASKED, this::removeWhileCutOff),
        new Kind("replaced-by-name", Impact.MASKED, this::replaceByName),
        new Kind(
            "disk-fault-in-repair",
            Impact.ONE_COPY_ERASED_IN_OUTAGE,
            duringRepair(this::hideBlocks)),
        new Kind(
            "cut-off-in-repair",
            Impact.ONE_COPY_ERASED_IN_OUTAGE,
            duringRepair(this::cutOffTemporarily)),
        new Kind("disk-fault-in-decommission", Impact.OUTAGE, duringDecommission(this::hideBlocks)),
        new Kind(
            "cut-off-in-decommission", Impact.OUTAGE, duringDecommission(this::cutOffTemporarily)),
        new Kind("replaced-in-decommission", Impact.OUTAGE, this::replaceDuringDecommission),
        new Kind(
            "replaced-in-repair",
            Impact.ONE_COPY_ERASED_IN_OUTAGE,
            duringRepair(this::replaceWhileCutOff)));
  }

  /** Another server is erased shortly before or after the start of {@code fault}. */
  private Consumer<SimulatedServer> duringRepair(Consumer<SimulatedServer> fault) {
    return server -> {
      SimulatedServer erasedServer = drawOtherServer(server);
      Duration delay = cluster.drawDuration(15);
      if (cluster.random.nextBoolean()) {
        erasedServer.erase(Duration.ofSeconds(1));
        cluster.scheduler.runFor(delay.dividedBy(5));
        fault.accept(server);
      } else {
        cluster.scheduler.schedule(delay, () -> erasedServer.erase(Duration.ofSeconds(1)));
        fault.accept(server);
        cluster.scheduler.runFor(delay);
      }
    };
  }

  /** The fault hits the decommissioned server itself, or another. */
  private Consumer<SimulatedServer> duringDecommission(Consumer<SimulatedServer> fault) {
    return server ->
        membershipFaults.decommissionServer(
            cluster.random.nextBoolean() ? server : drawOtherServer(server),
            () -> fault.accept(server));
  }

  private void replaceDuringDecommission(SimulatedServer server) {
    membershipFaults.decommissionServer(drawOtherServer(server), () -> replaceByName(server));
  }

  /** Fails one disk or one sector for a while. The server is not restarted afterwards. */
  private void hideBlocks(SimulatedServer server) {
    Path directory = cluster.draw(server.getDirectories());
    if (cluster.random.nextInt(3) == 0) {
      server.getBadSector().activate();
    } else {
      server.getDisks().setCondition(directory, Condition.ALL_FAILS);
    }
    cluster.scheduler.runFor(cluster.drawDuration(45));
    server.getBadSector().mend();
    server.getDisks().setCondition(directory, Condition.HEALTHY);
  }

  /** Only a read finds a bad sector, so all blocks are read once from a cold cache. */
  private void damageSector(SimulatedServer server) {
    CopyCheck check = monitor.newCheck();
    server.setRestartDelay(Duration.ofSeconds(1));
    server.runAfterNextExit(server.getDisks().getSharedMemory()::clear);
    cluster.stopServer(server);
    cluster.waitUntil("the restart", server::isRunning);
    server.getBadSector().activate();
    check.listBlocks(server);
    monitor.checkIfRepaired(check, MembershipFaults.MAX_CHECK_WAIT);
    server.getBadSector().mend();
  }

  private void cutOffTemporarily(SimulatedServer server) {
    Runnable reconnect = cluster.cutOff(server, "coordinator");
    cluster.scheduler.runFor(cluster.drawDuration(45));
    reconnect.run();
  }

  /** The server is dead for the coordinators while it takes writes, and then crashes. */
  private void crashWhileCutOff(SimulatedServer server) {
    Runnable reconnect = cutOffUntilDead(server);
    CopyCheck check = monitor.newCheck();
    server.setRestartDelay(Duration.ofSeconds(1));
    server.suspendRestarts();
    server.getProcess().close();
    monitor.checkWhileDown(
        check, server, MemberStatus.MEMBER_STATUS_DEAD, MembershipFaults.MAX_CHECK_WAIT);
    reconnect.run();
    server.resumeRestarts();
  }

  private void removeWhileCutOff(SimulatedServer server) {
    cluster.addServer(server.getRack());
    cluster.waitUntilHealthy();
    Runnable reconnect = cutOffUntilDead(server);
    cluster.removeServer(server);
    cluster.scheduler.runFor(cluster.drawDuration(30));
    reconnect.run();
    cluster.waitUntil("the removed server's exit", server::isRemoved);
  }

  /** The old machine is cut off, paused or off, and returns at any time after its successor. */
  private void replaceByName(SimulatedServer server) {
    if (cluster.random.nextInt(3) == 0) {
      replaceWhileCutOff(server);
      return;
    }
    long startMillis = load.getTimeMillis();
    Runnable endFault = disableServer(server);
    replaceServer(
        server,
        () -> {
          endFault.run();
          cluster.waitUntil(
              "the replaced server's start", () -> server.isRunning() || server.isRemoved());
          load.recordWithdrawal(server, startMillis);
        });
  }

  private void replaceWhileCutOff(SimulatedServer server) {
    replaceServer(server, cluster.cutOff(server, "coordinator"));
  }

  private void replaceServer(SimulatedServer server, Runnable endFault) {
    SimulatedServer successor = cluster.addSuccessor(server);
    cluster.pollUntilClear(
        () ->
            cluster.getStatus(server).getAddress().equals(successor.getAddress().toString())
                ? ""
                : "the successor has not registered");
    cluster.scheduler.runFor(cluster.drawDuration(30));
    endFault.run();
    cluster.waitUntil("the replaced server's exit", server::isRemoved);
  }

  /** Returns the task that brings {@code server} back. */
  private Runnable disableServer(SimulatedServer server) {
    if (cluster.random.nextBoolean()) {
      server.getProcess().pause();
      return server.getProcess()::resume;
    }
    server.setRestartDelay(Duration.ofSeconds(1));
    server.suspendRestarts();
    server.losePower();
    return server::resumeRestarts;
  }

  /** Cuts {@code server} off from the coordinators, and perhaps its peers, but not the clients. */
  private Runnable cutOffUntilDead(SimulatedServer server) {
    Runnable reconnect =
        cluster.random.nextInt(3) == 0
            ? cluster.cutOff(server, "coordinator", "server")
            : cluster.cutOff(server, "coordinator");
    cluster.waitUntilDead(server);
    cluster.scheduler.runFor(cluster.drawDuration(20));
    return reconnect;
  }

  private SimulatedServer drawOtherServer(SimulatedServer server) {
    return cluster.draw(
        cluster.getServers().stream().filter(other -> !other.equals(server)).toList());
  }
}
