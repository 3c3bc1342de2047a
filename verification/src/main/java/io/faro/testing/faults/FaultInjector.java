package io.faro.testing.faults;

import io.faro.cli.admin.AdminClient;
import io.faro.cli.local.LocalCluster;
import io.faro.cli.local.LocalNode;
import io.faro.testing.faults.ClusterControl.Stop;
import io.faro.testing.harness.Nodes;
import io.faro.testing.harness.Polling;
import io.faro.testing.history.Event;
import io.faro.transport.AdminMethods;
import io.faro.transport.Methods;
import io.faro.transport.proto.DecommissionServerRequest;
import io.faro.transport.proto.DiskRequest;
import io.faro.transport.proto.ResumeUpgradeRequest;
import io.faro.transport.proto.StartUpgradeRequest;
import io.faro.transport.proto.UpgradeState;
import io.faro.transport.proto.UpgradeStatus;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Injects one fault at a time, ends it, waits for the recovery and records it. */
final class FaultInjector {
  /** The coordinators' lease timeout. An outage of all of them is longer. */
  static final Duration LEASE_TIMEOUT = Duration.ofSeconds(15);

  private static final Logger LOG = LoggerFactory.getLogger(FaultInjector.class);

  private static final Duration UPGRADE_TIMEOUT = Duration.ofMinutes(10);

  private final LocalCluster cluster;
  private final AdminClient admin;
  private final ClusterControl control;
  private final RecordedLoad load;
  private final Overload overload;
  private final Consumer<Event> history;
  private final Random seeds;
  private final int maxFaultMillis;
  private Random random = new Random(0);
  private long lastDamageMillis;

  FaultInjector(
      LocalCluster cluster,
      RecordedLoad load,
      Overload overload,
      long seed,
      Duration maxFaultTime,
      Consumer<Event> history) {
    this.maxFaultMillis = Math.toIntExact(maxFaultTime.toMillis());
    this.cluster = cluster;
    this.admin = cluster.getAdminClient();
    this.control = new ClusterControl(cluster);
    this.load = load;
    this.overload = overload;
    this.history = history;
    this.seeds = new Random(seed);
  }

  /** Injects a fault. It throws if the cluster does not recover. */
  void inject(FaultKind kind) throws Exception {
    // The number of draws of one fault depends on timing, and must not affect later faults.
    random = new Random(seeds.nextLong());
    LocalNode server = drawElement(cluster.getServers());
    long startMillis = System.currentTimeMillis();
    LOG.info("Injecting {} with target {} at {}", kind, server, startMillis);
    lastDamageMillis = startMillis;
    try {
      applyFault(kind, server);
      control.waitUntilRecovered();
    } finally {
      Event.Interval time = new Event.Interval(startMillis, System.currentTimeMillis());
      history.accept(
          new Event.Fault(
              kind.toString(), server.getName(), time, kind.getImpact(), lastDamageMillis));
    }
  }

  private void applyFault(FaultKind kind, LocalNode server) throws Exception {
    List<LocalNode> domain = control.listServersOfDomain(server);
    List<FaultyNetwork> clients = load.getClientNetworks();
    switch (kind) {
      case KILL -> restartNodes(domain, Stop.KILL);
      case POWER_LOSS -> restartNodes(domain, Stop.POWER_LOSS);
      case PAUSE -> pauseNode(server);
      case RESTART -> restartNodes(domain, Stop.PLANNED);
      case CRASH_IN_BUFFER_HANDOFF -> crashInBufferHandoff(server);
      case BUFFER_BIT_FLIPS -> flipBufferBits(server);
      case PARTITION -> partitionNode(server, NetworkFault.Type.BLOCK_BOTH, List.of());
      case PARTITION_OUTBOUND -> partitionNode(server, NetworkFault.Type.BLOCK_SENT, List.of());
      case PARTITION_INBOUND -> partitionNode(server, NetworkFault.Type.BLOCK_RECEIVED, List.of());
      case PARTITION_FROM_COORDINATORS ->
          partitionNode(server, NetworkFault.Type.BLOCK_BOTH, cluster.getCoordinators());
      case PARTITION_FROM_CLIENT ->
          disturbClients(List.of(drawElement(clients)), server, NetworkFault.Type.BLOCK_BOTH);
      case LOST_ACKNOWLEDGEMENTS ->
          disturbClients(clients, server, NetworkFault.Type.LOSE_RESPONSES);
      case NETWORK_BIT_FLIPS -> disturbClients(clients, server, NetworkFault.Type.FLIP_BITS);
      case ERASED_DISKS -> eraseServers(domain);
      case REPLACED_DISK -> replaceDisk(server);
      case ROLLED_BACK_DISKS -> rollBackServer(server);
      case SECOND_ERASURE -> eraseTwoServers(server);
      case DISK_BIT_FLIPS -> flipBits(domain);
      case FULL_DISK -> disturbDisks(server, DiskFault.Type.FULL, maxFaultMillis);
      case FAILED_DISK -> disturbDisks(server, DiskFault.Type.FAILED, maxFaultMillis);
      case HUNG_DISK -> disturbDisks(server, DiskFault.Type.HUNG, 2 * maxFaultMillis);
      case DECOMMISSION -> decommissionServer(server);
      case LEADER_KILL -> restartNodes(List.of(cluster.getLeader()), Stop.KILL);
      case LEADER_PAUSE -> pauseNode(cluster.getLeader());
      case LEADER_PARTITION ->
          partitionNode(cluster.getLeader(), NetworkFault.Type.BLOCK_BOTH, List.of());
      case LEADER_ISOLATION -> isolateLeader(cluster.getCoordinators());
      case COORDINATOR_LINK_FAILURE ->
          isolateLeader(List.of(drawOtherElement(cluster.getCoordinators(), cluster.getLeader())));
      case ALL_COORDINATORS_ISOLATION ->
          partitionCoordinators(
              cluster.getCoordinators(), cluster.getCoordinators(), LEASE_TIMEOUT.toMillis());
      case ALL_COORDINATORS_KILL -> killAllCoordinators();
      case ERASED_COORDINATOR -> damageFollower(false);
      case ROLLED_BACK_COORDINATOR -> damageFollower(true);
      case UPGRADE -> runUpgrade(List.of());
      case CRASH_DURING_UPGRADE -> runUpgrade(List.of(server, cluster.getLeader()));
      case LEADER_ISOLATION_DURING_UPGRADE -> isolateLeaderDuringUpgrade();
      case RESTART_UNDER_FLOW_CONTROL -> restartUnderOverload(domain, Stop.PLANNED, "4m");
      case POWER_LOSS_UNDER_FLOW_CONTROL -> restartUnderOverload(domain, Stop.POWER_LOSS, "4m");
      case RESTART_UNDER_OVERLOAD -> restartUnderOverload(domain, Stop.PLANNED, "32m");
      case POWER_LOSS_UNDER_OVERLOAD -> restartUnderOverload(domain, Stop.POWER_LOSS, "32m");
      case ALL_SERVERS_RESTART -> restartNodes(cluster.getServers(), Stop.PLANNED);
      case ALL_SERVERS_ERASED -> eraseServers(cluster.getServers());
      case ALL_SERVERS_BIT_FLIPS -> flipBits(cluster.getServers());
    }
  }

  private void restartNodes(List<LocalNode> nodes, Stop stop) throws Exception {
    control.stopNodes(nodes, stop);
    for (LocalNode node : nodes) {
      sleepUpTo(maxFaultMillis / nodes.size());
      node.release();
    }
  }

  private void crashInBufferHandoff(LocalNode server) throws Exception {
    BufferFiles buffer = BufferFiles.of(server);
    if (random.nextBoolean()) {
      server.hold();
      Nodes.sendSignal(server, "TERM");
      sleepUpTo(100);
    } else {
      control.stopNodes(List.of(server), Stop.PLANNED);
      server.release();
      sleepUpTo(1500);
    }
    Stop stop = drawElement(List.of(Stop.KILL, Stop.POWER_LOSS));
    control.stopNodes(List.of(server), stop);
    if (stop == Stop.POWER_LOSS) {
      buffer.delete();
    }
    server.release();
  }

  private void flipBufferBits(LocalNode server) throws Exception {
    BufferFiles buffer = BufferFiles.of(server);
    control.stopNodes(List.of(server), Stop.PLANNED);
    buffer.flipBits(random);
    server.release();
  }

  private void pauseNode(LocalNode node) throws Exception {
    Nodes.sendSignal(node, "STOP");
    sleepUpTo(maxFaultMillis);
    Nodes.sendSignal(node, "CONT");
  }

  private void partitionNode(LocalNode node, NetworkFault.Type type, List<LocalNode> peers)
      throws Exception {
    control.setFault(node, NetworkFault.ofPeers(type, peers));
    sleepUpTo(maxFaultMillis);
    control.clearFaults(node);
  }

  private void isolateLeader(List<LocalNode> peers) throws Exception {
    partitionCoordinators(List.of(cluster.getLeader()), peers, random.nextInt(maxFaultMillis + 1));
  }

  /** Blocks the connections between the two sides, whichever of them connected. */
  private void partitionCoordinators(List<LocalNode> side, List<LocalNode> otherSide, long millis)
      throws Exception {
    for (LocalNode node : otherSide) {
      control.setFault(node, NetworkFault.ofPeers(NetworkFault.Type.BLOCK_BOTH, side));
    }
    for (LocalNode node : side) {
      control.setFault(node, NetworkFault.ofPeers(NetworkFault.Type.BLOCK_BOTH, otherSide));
    }
    Thread.sleep(millis);
    for (LocalNode node : cluster.getCoordinators()) {
      control.clearFaults(node);
    }
  }

  private void restartUnderOverload(List<LocalNode> servers, Stop stop, String writeBufferSize)
      throws Exception {
    control.throttleAllDisks();
    overload.runDuringBurst(
        random.nextLong(),
        Overload.Burst.ofWriteBufferSize(writeBufferSize),
        servers,
        () -> {
          restartNodes(servers, stop);
          for (LocalNode server : cluster.getServers()) {
            control.clearFaults(server);
          }
        });
  }

  private void disturbClients(List<FaultyNetwork> clients, LocalNode server, NetworkFault.Type type)
      throws Exception {
    NetworkFault fault = NetworkFault.ofPeers(type, List.of(server));
    clients.forEach(client -> client.setFault(fault));
    sleepUpTo(maxFaultMillis);
    clients.forEach(client -> client.setFault(NetworkFault.NONE));
  }

  private void eraseServers(List<LocalNode> servers) throws Exception {
    stopForDamage(servers, drawStop());
    for (LocalNode server : servers) {
      Nodes.eraseDataDirectories(server);
    }
    sleepUpTo(maxFaultMillis);
    servers.forEach(LocalNode::release);
  }

  private void replaceDisk(LocalNode server) throws Exception {
    Path directory = drawElement(server.getDataDirectories());
    stopForDamage(List.of(server), drawStop());
    DataFiles.erase(directory);
    server.release();
    Polling.waitUntil("the start of " + server, ClusterControl.TIMEOUT, server::isReady);
    sleepUpTo(maxFaultMillis);
    admin.callNode(
        server.getAddress(),
        Methods.ADD_DISK,
        DiskRequest.newBuilder().setPath(directory.toString()).build());
  }

  private void rollBackServer(LocalNode server) throws Exception {
    control.stopNodes(List.of(server), drawStop());
    DataFiles.createBackup(server);
    server.release();
    control.waitUntilRecovered();
    stopForDamage(List.of(server), drawStop());
    DataFiles.restoreBackup(server);
    server.release();
  }

  private void eraseTwoServers(LocalNode first) throws Exception {
    stopForDamage(List.of(first), Stop.KILL);
    Nodes.eraseDataDirectories(first);
    control.waitUntilRepairedWithout(first);
    eraseServers(List.of(drawOtherElement(cluster.getServers(), first)));
    first.release();
  }

  private void flipBits(List<LocalNode> servers) throws Exception {
    List<BufferFiles> buffers = new ArrayList<>();
    for (LocalNode server : servers) {
      buffers.add(BufferFiles.of(server));
    }
    stopForDamage(servers, Stop.PLANNED);
    // A surviving buffer would hide the damage from the reads.
    for (BufferFiles buffer : buffers) {
      buffer.delete();
    }
    for (LocalNode server : servers) {
      DataFiles.flipBits(server, random);
      server.release();
    }
    control.waitUntilRecovered();
    // Only a read finds the damage. Until then, the next fault could destroy the other copy.
    load.finishRunningJobs();
  }

  private void disturbDisks(LocalNode server, DiskFault.Type type, int maxMillis) throws Exception {
    List<String> directories = ClusterControl.listDirectories(server);
    control.setFault(
        server,
        new DiskFault(type, directories.subList(0, 1 + random.nextInt(directories.size()))));
    sleepUpTo(maxMillis);
    control.clearFaults(server);
    if (type != DiskFault.Type.FULL) {
      // A failed disk returns to service with the server's next start.
      stopForDamage(List.of(server), Stop.KILL);
      server.release();
    }
  }

  private void decommissionServer(LocalNode server) throws Exception {
    DecommissionServerRequest request =
        DecommissionServerRequest.newBuilder().setServer(server.getName()).build();
    Polling.waitUntil(
        "the decommission of " + server,
        ClusterControl.TIMEOUT,
        () -> admin.call(AdminMethods.DECOMMISSION_SERVER, request).getDecommissioned());
    eraseServers(List.of(server));
    admin.call(AdminMethods.DECOMMISSION_SERVER, request.toBuilder().setCancel(true).build());
  }

  private void killAllCoordinators() throws Exception {
    control.stopNodes(cluster.getCoordinators(), Stop.KILL);
    Thread.sleep(LEASE_TIMEOUT.toMillis());
    cluster.getCoordinators().forEach(LocalNode::release);
  }

  private void damageFollower(boolean rollBack) throws Exception {
    LocalNode follower = drawOtherElement(cluster.getCoordinators(), cluster.getLeader());
    if (rollBack) {
      control.stopNodes(List.of(follower), Stop.KILL);
      DataFiles.createBackup(follower);
      follower.release();
      control.waitUntilRecovered();
    }
    LocalNode leader = cluster.getLeader();
    control.stopNodes(List.of(follower, leader), Stop.KILL);
    if (rollBack) {
      DataFiles.restoreBackup(follower);
    } else {
      Nodes.eraseDataDirectories(follower);
    }
    follower.release();
    sleepUpTo(maxFaultMillis / 2);
    leader.release();
  }

  private void runUpgrade(List<LocalNode> crashingNodes) throws Exception {
    startUpgrade();
    for (LocalNode node : crashingNodes) {
      sleepUpTo(maxFaultMillis / 4);
      Nodes.kill(node);
    }
    awaitUpgrade(!crashingNodes.isEmpty());
  }

  private void isolateLeaderDuringUpgrade() throws Exception {
    startUpgrade();
    sleepUpTo(maxFaultMillis / 4);
    isolateLeader(cluster.getCoordinators());
    awaitUpgrade(false);
  }

  private void startUpgrade() {
    admin.call(
        AdminMethods.START_UPGRADE,
        StartUpgradeRequest.newBuilder().setRequestId(UUID.randomUUID().toString()).build());
  }

  private void awaitUpgrade(boolean mayPause) throws Exception {
    Polling.waitUntil(
        "the end of the upgrade",
        UPGRADE_TIMEOUT,
        () -> {
          UpgradeStatus status = admin.getUpgrade();
          if (status.getState() == UpgradeState.UPGRADE_STATE_PAUSED) {
            if (!mayPause) {
              throw new IllegalStateException("the upgrade paused: " + status.getPauseReason());
            }
            admin.call(AdminMethods.RESUME_UPGRADE, ResumeUpgradeRequest.getDefaultInstance());
          }
          return status.getState() == UpgradeState.UPGRADE_STATE_COMPLETED;
        });
  }

  /** Stops servers whose data is damaged. Jobs that start afterwards must lose nothing. */
  private void stopForDamage(List<LocalNode> servers, Stop stop) throws Exception {
    control.stopNodes(servers, stop);
    lastDamageMillis = System.currentTimeMillis();
  }

  private Stop drawStop() {
    return drawElement(List.of(Stop.values()));
  }

  private <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  private LocalNode drawOtherElement(List<LocalNode> nodes, LocalNode excludedNode) {
    return drawElement(nodes.stream().filter(node -> !node.equals(excludedNode)).toList());
  }

  private void sleepUpTo(int maxMillis) throws InterruptedException {
    Thread.sleep(random.nextInt(maxMillis + 1));
  }
}
