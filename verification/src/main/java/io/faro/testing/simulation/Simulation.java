package io.faro.testing.simulation;

import ch.qos.logback.classic.spi.ThrowableProxy;
import ch.qos.logback.classic.spi.ThrowableProxyUtil;
import io.faro.core.Durability;
import io.faro.testing.history.Event;
import io.faro.testing.history.HistoryChecker;
import io.faro.testing.history.Impact;
import io.faro.testing.simulation.SimulatedFaults.Kind;
import io.faro.testing.support.Scheduler;
import io.faro.testing.support.SimulationLog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.ToLongBiFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One run of the real client, server, storage and coordinator logic on one thread, which the seed
 * determines completely. Jobs run throughout; each fault is followed by a wait for the repair, and
 * a count of the copies.
 */
public final class Simulation {
  private static final Logger LOG = LoggerFactory.getLogger(Simulation.class);
  private static final int MAX_FAULTS = 4;

  /**
   * The outcome of a run.
   *
   * @param problems broken promises, uncaught exceptions, hangs and leaks
   * @param traceHash equal for two runs of one seed
   * @param stepCount the disk operations of the first server
   * @param checkedBlockCount the blocks whose copies were counted after a repair
   */
  public record Result(
      List<String> problems,
      List<Event> history,
      long traceHash,
      long eventCount,
      long stepCount,
      long checkedBlockCount) {}

  private final Scheduler scheduler;
  private final SimulatedCluster cluster;
  private final List<Event> history = new ArrayList<>();
  private final RepairMonitor monitor;
  private Supplier<List<CopyCheck.Shuffle>> replicatedShuffles = List::of;

  private Simulation(long seed, int serverCount, List<String> racks) {
    this(seed, serverCount, racks, /* overflows= */ false);
  }

  private Simulation(long seed, int serverCount, List<String> racks, boolean overflows) {
    this.scheduler = new Scheduler(seed);
    this.cluster =
        new SimulatedCluster(
            scheduler,
            Topology.draw(scheduler.getRandom(), serverCount, racks),
            overflows ? new SimulatedBucket(scheduler) : null);
    this.monitor = new RepairMonitor(cluster, () -> replicatedShuffles.get());
  }

  /**
   * Runs random faults.
   *
   * @param serverCount 0 for a random count
   * @param racks the racks that the servers declare in turn; empty for a random layout
   * @param kindNames the kinds to draw from; empty for all
   */
  public static Result runFaults(
      long seed, int serverCount, List<String> racks, List<String> kindNames) {
    Simulation simulation = new Simulation(seed, serverCount, racks);
    return simulation.run(load -> simulation.injectFaults(load, kindNames));
  }

  /** As {@link #runFaults}, with small disks that overflow to an object store with faults. */
  public static Result runFaultsWithOverflow(
      long seed, int serverCount, List<String> racks, List<String> kindNames) {
    Simulation simulation = new Simulation(seed, serverCount, racks, /* overflows= */ true);
    return simulation.run(load -> simulation.injectFaults(load, kindNames));
  }

  /** Runs jobs during a {@link FleetUpgrade}. If {@code racks} is empty, no server declares one. */
  public static Result runFleetUpgrade(long seed, int serverCount, List<String> racks) {
    Simulation simulation =
        new Simulation(seed, serverCount, racks.isEmpty() ? List.of("") : racks);
    SimulatedCluster cluster = simulation.cluster;
    return simulation.run(
        load ->
            simulation.injectFault(
                load,
                new Kind("fleet-upgrade", Impact.MASKED, new FleetUpgrade(cluster, load)::run),
                cluster.draw(cluster.getServers())));
  }

  /**
   * Runs jobs while the first server flushes, checkpoints, compacts, stops and recovers, and cuts
   * its power before its disk operation number {@code crashStep}, or never if that is -1.
   */
  public static Result runCrashAtStep(long seed, long crashStep) {
    Simulation simulation = new Simulation(seed, 3, List.of(""));
    SimulatedServer server = simulation.cluster.getServers().get(0);
    server.losePowerAtStep(crashStep);
    Kind kind = new Kind("power-loss-at-step", Impact.OUTAGE, simulation::runRestartCycle);
    return simulation.run(load -> simulation.injectFault(load, kind, server));
  }

  /**
   * Runs jobs while the first server restarts, with {@code fault} before step {@code step} of that
   * restart. The result's step count is that of the restart.
   */
  public static Result runHandoffFault(long seed, HandoffFault fault, long step) {
    return runStepFault(seed, (cluster, server) -> fault.injectIntoRestart(cluster, server, step));
  }

  /** As {@link #runHandoffFault}, in an upgrade whose processes overlap. */
  public static Result runOverlapFault(long seed, OverlapFault fault, long step) {
    return runStepFault(seed, (cluster, server) -> fault.injectIntoUpgrade(cluster, server, step));
  }

  private static Result runStepFault(
      long seed, ToLongBiFunction<SimulatedCluster, SimulatedServer> injector) {
    Simulation simulation = new Simulation(seed, 3, List.of(""));
    SimulatedCluster cluster = simulation.cluster;
    AtomicLong stepCount = new AtomicLong();
    Kind kind =
        new Kind(
            "handoff-fault",
            Impact.MASKED,
            server -> stepCount.set(injector.applyAsLong(cluster, server)));
    Result result =
        simulation.run(load -> simulation.injectFault(load, kind, cluster.getServers().get(0)));
    return new Result(
        result.problems,
        result.history,
        result.traceHash,
        result.eventCount,
        stepCount.get(),
        result.checkedBlockCount);
  }

  private Result run(Consumer<SimulatedLoad> script) {
    List<String> problems = new ArrayList<>();
    try {
      cluster.waitUntilHealthy();
      Durability secondDurability = cluster.draw(List.of(Durability.values()));
      SimulatedLoad load =
          new SimulatedLoad(
              cluster, List.of(Durability.REPLICATED, secondDurability), history::add);
      replicatedShuffles = load::listReplicatedShuffles;
      FullDiskMonitor fullDisks = new FullDiskMonitor(cluster, load::getTimeMillis);
      if (cluster.bucket != null) {
        fullDisks.startSampling();
      }
      script.accept(load);
      load.finishJobs();
      if (cluster.overloaded) {
        // The 5 s limits apply to the waits of a cluster that has capacity.
        history.removeIf(event -> event instanceof Event.Wait);
      }
      history.removeIf(fullDisks::isWriteAtFullDisks);
      HistoryChecker.findViolations(history).forEach(found -> problems.add(found.toString()));
      checkReclamation(load);
    } catch (SimulationFailure e) {
      problems.add(String.valueOf(e.getMessage()));
    } catch (RuntimeException | AssertionError | StackOverflowError e) {
      problems.add(formatStackTrace(e));
    }
    return new Result(
        problems,
        history,
        scheduler.getTraceHash(),
        scheduler.getEventCount(),
        cluster.getServers().get(0).getStepCount(),
        monitor.getCheckedBlockCount());
  }

  private void injectFaults(SimulatedLoad load, List<String> kindNames) {
    List<Kind> kinds = new SimulatedFaults(cluster, load, monitor).listKinds();
    List<String> knownNames = kinds.stream().map(Kind::name).toList();
    if (!knownNames.containsAll(kindNames)) {
      throw new SimulationFailure("unknown fault in " + kindNames + "; expected " + knownNames);
    }
    List<Kind> selectedKinds =
        kinds.stream().filter(k -> kindNames.isEmpty() || kindNames.contains(k.name())).toList();
    for (int count = 1 + cluster.random.nextInt(MAX_FAULTS); count > 0; count--) {
      scheduler.runFor(Duration.ofSeconds(1).plus(cluster.drawDuration(20)));
      Kind kind = cluster.draw(selectedKinds);
      injectFault(load, kind, cluster.draw(cluster.getServers()));
      if (kind.name().equals("flipped-bits")) {
        // Nothing finds a corrupt block before it is read, so a further fault would be a second.
        return;
      }
    }
  }

  private void injectFault(SimulatedLoad load, Kind kind, SimulatedServer target) {
    SimulationLog.setSource(scheduler.getNanoTime(), "operator");
    LOG.info("FAULT: {} of {}", kind.name(), target.getName());
    long startMillis = load.getTimeMillis();
    kind.injector().accept(target);
    if (kind.impact().isCorruption()) {
      // A corrupt copy is repaired only when a read finds it.
      replicatedShuffles = List::of;
    }
    monitor.waitUntilRepaired();
    Event.Interval time = new Event.Interval(startMillis, load.getTimeMillis());
    history.add(new Event.Fault(kind.name(), target.getName(), time, kind.impact()));
  }

  private void runRestartCycle(SimulatedServer server) {
    scheduler.runFor(Duration.ofSeconds(20));
    server.requestStop();
    scheduler.runFor(Duration.ofSeconds(15));
    server.losePowerAtStep(-1);
  }

  /**
   * Deleted shuffles must free their files and objects, and ended applications their client
   * buffers.
   */
  private void checkReclamation(SimulatedLoad load) {
    load.endApplications();
    cluster.pollUntilClear(
        () -> {
          for (SimulatedServer server : cluster.getServers()) {
            if (server.getDisks().getSharedMemory().getFileCount() > 1) {
              return server.getName() + " keeps the buffer of an earlier process";
            }
            long segmentBytes = server.getDisks().computeUsedBytes(".segment");
            if (segmentBytes > 0) {
              return server.getName() + " keeps " + segmentBytes + " bytes of segments";
            }
          }
          SimulatedBucket bucket = cluster.bucket;
          if (bucket != null && (bucket.hasPendingEffect() || !bucket.objects.isEmpty())) {
            return "the object store keeps " + bucket.objects.keySet();
          }
          long leakedBytes = load.computeAllocatedBytes();
          return leakedBytes == 0 ? "" : "the clients leaked " + leakedBytes + " bytes";
        });
  }

  private static String formatStackTrace(Throwable failure) {
    return ThrowableProxyUtil.asString(new ThrowableProxy(failure));
  }
}
