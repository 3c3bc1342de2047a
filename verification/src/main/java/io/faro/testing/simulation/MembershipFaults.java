package io.faro.testing.simulation;

import io.faro.testing.history.Impact;
import io.faro.testing.simulation.SimulatedFaults.Kind;
import io.faro.transport.AdminMethods;
import io.faro.transport.proto.DecommissionServerRequest;
import io.faro.transport.proto.MemberStatus;
import io.faro.transport.proto.RemoveServerRequest;
import java.time.Duration;
import java.util.List;

/** The faults and operations that change the members of the cluster under running shuffles. */
final class MembershipFaults {
  /** With the restart, it stays below the time that a read waits. */
  static final Duration MAX_CHECK_WAIT = Duration.ofSeconds(45);

  private final SimulatedCluster cluster;
  private final RepairMonitor monitor;
  private final SimulatedUpgrade upgrade;

  MembershipFaults(SimulatedCluster cluster, RepairMonitor monitor, SimulatedUpgrade upgrade) {
    this.cluster = cluster;
    this.monitor = monitor;
    this.upgrade = upgrade;
  }

  List<Kind> listKinds() {
    return List.of(
        new Kind("join", Impact.MASKED, server -> addServers()),
        new Kind("decommission", Impact.MASKED, this::decommissionServer),
        new Kind("cancelled-decommission", Impact.MASKED, this::cancelDecommission),
        new Kind("address-change", Impact.MASKED, this::changeAddress),
        new Kind("upgrade-at-new-addresses", Impact.MASKED, server -> changeAllAddresses()),
        new Kind("dead-server", Impact.MASKED, this::killUntilRepaired),
        new Kind("replaced-server", Impact.ONE_COPY_ERASED, this::replaceServer),
        new Kind("rack-power-loss", Impact.MASKED, this::losePowerInRack),
        new Kind("erased-rack", Impact.ONE_COPY_ERASED, this::eraseRack),
        new Kind("erased-after-join", Impact.ONE_COPY_ERASED, this::eraseAfterJoin),
        new Kind("erased-during-stop", Impact.ONE_COPY_ERASED_IN_OUTAGE, this::eraseDuringStop));
  }

  private void addServers() {
    for (int count = 1 + cluster.random.nextInt(3); count > 0; count--) {
      cluster.addServer();
      cluster.scheduler.runFor(cluster.drawDuration(5));
    }
  }

  /** Adds a server to its rack, and then decommissions and removes {@code server}. */
  void decommissionServer(SimulatedServer server) {
    decommissionServer(server, () -> {});
  }

  /** As {@link #decommissionServer(SimulatedServer)}, with {@code fault} during the copy. */
  void decommissionServer(SimulatedServer server, Runnable fault) {
    cluster.addServer(server.getRack());
    cluster.waitUntilHealthy();
    DecommissionServerRequest request =
        DecommissionServerRequest.newBuilder().setServer(server.getName()).build();
    cluster.call(AdminMethods.DECOMMISSION_SERVER, request);
    fault.run();
    cluster.pollUntilClear(
        () ->
            cluster.call(AdminMethods.DECOMMISSION_SERVER, request).getDecommissioned()
                ? ""
                : server.getName() + " is not decommissioned");
    cluster.call(
        AdminMethods.REMOVE_SERVER,
        RemoveServerRequest.newBuilder().setServer(server.getName()).build());
    cluster.waitUntil("the removed server's exit", server::isRemoved);
  }

  private void cancelDecommission(SimulatedServer server) {
    DecommissionServerRequest.Builder request =
        DecommissionServerRequest.newBuilder().setServer(server.getName());
    cluster.call(AdminMethods.DECOMMISSION_SERVER, request.build());
    cluster.scheduler.runFor(cluster.drawDuration(30));
    cluster.call(AdminMethods.DECOMMISSION_SERVER, request.setCancel(true).build());
  }

  private void changeAddress(SimulatedServer server) {
    server.setRestartDelay(cluster.drawDuration(30));
    server.changeAddressAtNextStart();
    if (cluster.random.nextBoolean()) {
      cluster.stopServer(server);
    } else {
      server.getProcess().close();
    }
  }

  /** Replaces every server's address in an upgrade, as Kubernetes does. */
  private void changeAllAddresses() {
    cluster.getServers().forEach(SimulatedServer::changeAddressAtNextStart);
    upgrade.run(5, null);
  }

  private void killUntilRepaired(SimulatedServer server) {
    CopyCheck check = monitor.newCheck();
    server.suspendRestarts();
    server.getProcess().close();
    monitor.checkWhileDown(check, server, MemberStatus.MEMBER_STATUS_DEAD, MAX_CHECK_WAIT);
    server.resumeRestarts();
  }

  /** Destroys a server for good, adds one to its rack, and removes it without a decommission. */
  private void replaceServer(SimulatedServer server) {
    server.destroy();
    cluster.addServer(server.getRack());
    cluster.scheduler.runFor(cluster.drawDuration(30));
    cluster.removeServer(server);
  }

  private void losePowerInRack(SimulatedServer target) {
    Duration restartDelay = cluster.drawDuration(60);
    for (SimulatedServer server : listFailureDomain(target)) {
      server.setRestartDelay(restartDelay);
      server.losePower();
    }
  }

  private void eraseRack(SimulatedServer target) {
    Duration restartDelay = cluster.drawDuration(60);
    listFailureDomain(target).forEach(server -> server.erase(restartDelay));
  }

  /** Returns the rack of {@code target}, or only that server if no other rack can hold a copy. */
  private List<SimulatedServer> listFailureDomain(SimulatedServer target) {
    List<SimulatedServer> rack =
        cluster.getServers().stream()
            .filter(server -> server.getRack().equals(target.getRack()))
            .toList();
    return target.getRack().isEmpty() || rack.size() == cluster.getServers().size()
        ? List.of(target)
        : rack;
  }

  /** After a repair, adds a server and erases one that it may have displaced as a candidate. */
  void eraseAfterJoin(SimulatedServer crashedServer) {
    crashedServer.setRestartDelay(Duration.ofSeconds(1));
    crashedServer.getProcess().close();
    monitor.waitUntilRepaired();
    SimulatedServer newServer = cluster.addServer();
    cluster.waitUntilHealthy();
    int domain = cluster.getStatus(newServer).getDomain();
    cluster.getServers().stream()
        .filter(server -> cluster.getStatus(server).getDomain() == domain)
        .findFirst()
        .orElseThrow()
        .erase(Duration.ofSeconds(1));
  }

  /** Erases a server while another, which may hold the other copies, cannot repair them. */
  private void eraseDuringStop(SimulatedServer stoppedServer) {
    CopyCheck check = monitor.newCheck();
    check.listBlocks(stoppedServer);
    stoppedServer.suspendRestarts();
    cluster.stopServer(stoppedServer);
    cluster
        .draw(
            cluster.getServers().stream().filter(server -> !server.equals(stoppedServer)).toList())
        .erase(Duration.ofSeconds(1));
    monitor.checkWhileDown(
        check, stoppedServer, MemberStatus.MEMBER_STATUS_MAINTENANCE, MAX_CHECK_WAIT.dividedBy(3));
    stoppedServer.resumeRestarts();
  }
}
