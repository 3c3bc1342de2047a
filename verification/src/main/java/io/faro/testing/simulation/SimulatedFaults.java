package io.faro.testing.simulation;

import io.faro.testing.history.Impact;
import io.faro.testing.support.Scheduler;
import io.faro.testing.support.SimulatedDisks.Condition;
import io.faro.testing.support.SimulatedProcess;
import io.faro.testing.support.SimulatedSharedMemory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The faults and operations of a simulation. Each one returns when its cause has ended. */
final class SimulatedFaults {
  /**
   * A kind of fault.
   *
   * @param injector takes the target server, which faults of the whole cluster ignore
   */
  record Kind(String name, Impact impact, Consumer<SimulatedServer> injector) {}

  /** The slowest planned restart that jobs must tolerate. */
  private static final int MAX_RESTART_SECONDS = 90;

  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final SimulatedLoad load;
  private final SimulatedUpgrade upgrade;
  private final MembershipFaults membershipFaults;
  private final OverlappingFaults overlappingFaults;

  SimulatedFaults(SimulatedCluster cluster, SimulatedLoad load, RepairMonitor monitor) {
    this.cluster = cluster;
    this.scheduler = cluster.scheduler;
    this.load = load;
    this.upgrade = new SimulatedUpgrade(cluster);
    this.membershipFaults = new MembershipFaults(cluster, monitor, upgrade);
    this.overlappingFaults = new OverlappingFaults(cluster, load, monitor, membershipFaults);
  }

  List<Kind> listKinds() {
    return Stream.of(
            listOwnKinds(),
            membershipFaults.listKinds(),
            overlappingFaults.listKinds(),
            listBucketKinds())
        .flatMap(List::stream)
        .toList();
  }

  private List<Kind> listOwnKinds() {
    return List.of(
        new Kind("kill", Impact.MASKED, this::killServer),
        new Kind("power-loss", Impact.MASKED, this::losePower),
        new Kind("power-loss-in-stop", Impact.MASKED, this::losePowerInStop),
        new Kind("pause", Impact.MASKED, this::pauseServer),
        new Kind("partition", Impact.MASKED, this::partitionServer),
        new Kind("connection-resets", Impact.MASKED, this::resetConnections),
        new Kind("erased-disks", Impact.ONE_COPY_ERASED, this::eraseDisks),
        new Kind("old-disks", Impact.ONE_COPY_ERASED, this::rollBackDisks),
        new Kind("disks-copied-under-lock", Impact.ONE_COPY_ERASED, this::rollBackToLock),
        new Kind("flipped-bits", Impact.ONE_COPY_CORRUPTED, this::flipBits),
        new Kind("damaged-buffer", Impact.MASKED, this::damageBuffer),
        new Kind("full-disk", Impact.MASKED, server -> breakDisk(server, Condition.FULL)),
        new Kind("read-only-disk", Impact.MASKED, s -> breakDisk(s, Condition.WRITES_FAIL)),
        new Kind("failed-disk", Impact.MASKED, s -> breakDisk(s, Condition.ALL_FAILS)),
        new Kind("hung-disks", Impact.OUTAGE, this::hangDisks),
        new Kind("stop-many", Impact.OUTAGE, server -> stopMany()),
        new Kind("erase-all", Impact.ALL_COPIES_ERASED, server -> eraseAll()),
        new Kind("coordinator-outage", Impact.MASKED, this::stopCoordinators),
        new Kind("maintenance", Impact.MASKED, this::runMaintenance),
        new Kind("mass-deletion", Impact.MASKED, server -> load.deleteManyShuffles()),
        new Kind("upgrade", Impact.MASKED, server -> upgrade.run(MAX_RESTART_SECONDS, null)),
        new Kind("crash-in-upgrade", Impact.OUTAGE, server -> upgrade.run(20, server)));
  }

  private List<Kind> listBucketKinds() {
    SimulatedBucket bucket = cluster.bucket;
    return bucket == null
        ? List.of()
        : List.of(
            new Kind(
                "object-store-outage",
                Impact.OBJECT_STORE_OUTAGE,
                server -> degradeBucket(bucket, 1, 10)),
            new Kind(
                "object-store-errors",
                Impact.OBJECT_STORE_OUTAGE,
                server -> degradeBucket(bucket, 0.3, 1)),
            new Kind(
                "slow-object-store",
                Impact.OBJECT_STORE_OUTAGE,
                server -> degradeBucket(bucket, 0, 10)));
  }

  private void degradeBucket(SimulatedBucket bucket, double failureProbability, int maxSeconds) {
    double usualProbability = bucket.failureProbability;
    Duration usualDelay = bucket.maxDelay;
    bucket.failureProbability = failureProbability;
    bucket.maxDelay = Duration.ofSeconds(maxSeconds);
    scheduler.runFor(Duration.ofSeconds(1 + cluster.random.nextInt(30)));
    bucket.failureProbability = usualProbability;
    bucket.maxDelay = usualDelay;
  }

  private void killServer(SimulatedServer server) {
    server.setRestartDelay(cluster.drawDuration(MAX_RESTART_SECONDS));
    server.getProcess().close();
  }

  /** Cuts the power in one of the next disk operations, and then perhaps in the recovery. */
  private void losePower(SimulatedServer server) {
    server.setRestartDelay(cluster.drawDuration(MAX_RESTART_SECONDS / 2));
    for (int count = 1 + cluster.random.nextInt(2); count > 0; count--) {
      SimulatedProcess process = server.getProcess();
      server.losePowerAtStep(server.getStepCount() + cluster.random.nextInt(20));
      if (!scheduler.runUntil(() -> !process.isAlive(), Duration.ofSeconds(2))) {
        server.losePower();
      }
      server.losePowerAtStep(-1);
      cluster.waitUntil("the restart", () -> server.getProcess().isAlive());
    }
  }

  private void losePowerInStop(SimulatedServer server) {
    server.requestStop();
    losePower(server);
  }

  private void pauseServer(SimulatedServer server) {
    server.getProcess().pause();
    scheduler.runFor(cluster.drawDuration(MAX_RESTART_SECONDS));
    server.getProcess().resume();
  }

  private void hangDisks(SimulatedServer server) {
    server.hangDisks(cluster.drawDuration(60));
  }

  /** Cuts one or both directions between the server and everything, executors or coordinators. */
  private void partitionServer(SimulatedServer server) {
    String prefix = cluster.draw(List.of("", "executor", "executor0", "coordinator"));
    BiPredicate<String, String> outbound =
        (source, target) -> source.equals(server.getHost()) && target.startsWith(prefix);
    BiPredicate<String, String> inbound = (source, target) -> outbound.test(target, source);
    Runnable heal =
        cluster.network.partition(cluster.draw(List.of(outbound, inbound, outbound.or(inbound))));
    scheduler.runFor(cluster.drawDuration(MAX_RESTART_SECONDS));
    heal.run();
  }

  private void resetConnections(SimulatedServer server) {
    for (int count = 0; count < 30; count++) {
      cluster.network.resetConnections(server.getHost());
      scheduler.runFor(cluster.drawDuration(1));
    }
  }

  private void eraseDisks(SimulatedServer server) {
    server.erase(cluster.drawDuration(MAX_RESTART_SECONDS));
  }

  /** Restores the disks of an earlier incarnation's crash or planned stop. */
  private void rollBackDisks(SimulatedServer server) {
    server.setRestartDelay(Duration.ofSeconds(1));
    if (cluster.random.nextBoolean()) {
      cluster.stopServer(server);
    }
    Runnable restore = server.getDisks().takeSnapshot();
    scheduler.runFor(Duration.ofSeconds(2).plus(cluster.drawDuration(30)));
    server.runAfterNextExit(restore);
    if (cluster.random.nextBoolean()) {
      cluster.stopServer(server);
    } else {
      killServer(server);
    }
  }

  /** Restores the disks of a drain from which the same incarnation has resumed. */
  private void rollBackToLock(SimulatedServer server) {
    cluster.acquireLock(server);
    Runnable restore = server.getDisks().takeSnapshot();
    cluster.releaseLock(server);
    scheduler.runFor(cluster.drawDuration(30));
    server.setRestartDelay(Duration.ofSeconds(1));
    server.runAfterNextExit(restore);
    cluster.stopServer(server);
  }

  private void flipBits(SimulatedServer server) {
    server.setRestartDelay(Duration.ofSeconds(1));
    String suffix = cluster.draw(List.of("", ".segment", ".segment"));
    int count = 1 + cluster.random.nextInt(60);
    server.runAfterNextExit(
        () -> {
          server.getDisks().flipBits(count, suffix);
          // A surviving buffer would hide the damage from the reads.
          server.getDisks().getSharedMemory().clear();
        });
    cluster.stopServer(server);
  }

  /** Flips bits of the buffer during a restart, before which the shared memory may be full. */
  private void damageBuffer(SimulatedServer server) {
    SimulatedSharedMemory memory = server.getDisks().getSharedMemory();
    memory.setFull(cluster.random.nextInt(3) == 0);
    scheduler.runFor(cluster.drawDuration(20));
    memory.setFull(false);
    int count = 1 + cluster.random.nextInt(60);
    server.setRestartDelay(Duration.ofSeconds(1));
    server.runAfterNextExit(() -> memory.flipBits(count));
    cluster.stopServer(server);
  }

  /** Breaks one disk for a while. The operator then mends it and restarts the server. */
  private void breakDisk(SimulatedServer server, Condition condition) {
    Path directory = cluster.draw(server.getDirectories());
    server.getDisks().setCondition(directory, condition);
    scheduler.runFor(cluster.drawDuration(60));
    server.getDisks().setCondition(directory, Condition.HEALTHY);
    server.setRestartDelay(Duration.ofSeconds(1));
    cluster.stopServer(server);
  }

  /** Sends SIGTERM to some or all servers. Each machine loses power right after its exit. */
  private void stopMany() {
    double share = cluster.draw(List.of(0.5, 1.0));
    List<SimulatedServer> servers =
        cluster.getServers().stream().filter(s -> cluster.random.nextDouble() < share).toList();
    List<SimulatedProcess> processes = servers.stream().map(SimulatedServer::getProcess).toList();
    for (SimulatedServer server : servers) {
      server.setRestartDelay(Duration.ofSeconds(cluster.draw(List.of(1, MAX_RESTART_SECONDS))));
      server.runAfterNextExit(server.getDisks()::losePower);
      scheduler.schedule(cluster.drawDuration(3), server::requestStop);
    }
    cluster.waitUntil("the exits", () -> processes.stream().noneMatch(SimulatedProcess::isAlive));
  }

  private void eraseAll() {
    cluster.getServers().forEach(this::eraseDisks);
  }

  /** Kills every coordinator, and meanwhile restarts one server. */
  private void stopCoordinators(SimulatedServer server) {
    cluster.coordinators.killAll();
    scheduler.runFor(cluster.drawDuration(30));
    server.setRestartDelay(cluster.drawDuration(30));
    cluster.stopServer(server);
    scheduler.runFor(cluster.drawDuration(60));
    cluster.coordinators.electLeader();
  }

  /** Takes a maintenance lock, and either reboots the machine or withdraws without a restart. */
  private void runMaintenance(SimulatedServer server) {
    cluster.acquireLock(server);
    scheduler.runFor(cluster.drawDuration(20));
    if (cluster.random.nextBoolean()) {
      server.setRestartDelay(cluster.drawDuration(MAX_RESTART_SECONDS));
      server.runAfterNextExit(server.getDisks()::losePower);
      cluster.stopServer(server);
    }
    cluster.releaseLock(server);
  }
}
