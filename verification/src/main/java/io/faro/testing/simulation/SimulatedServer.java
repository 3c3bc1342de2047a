package io.faro.testing.simulation;

import io.faro.core.Address;
import io.faro.core.Predecessor;
import io.faro.core.Successor;
import io.faro.server.Overlap;
import io.faro.server.ServerSettings;
import io.faro.server.ShuffleServer;
import io.faro.server.Termination;
import io.faro.server.metrics.ServerStatus;
import io.faro.storage.StorageStatistics;
import io.faro.storage.file.FileAccess;
import io.faro.storage.file.ForwardingFileAccess;
import io.faro.storage.file.SharedMemory;
import io.faro.testing.support.Scheduler;
import io.faro.testing.support.SimulatedDisks;
import io.faro.testing.support.SimulatedNetwork;
import io.faro.testing.support.SimulatedProcess;
import io.faro.transport.auth.KeyRing;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A machine with disks and a supervisor, which restarts its real {@link ShuffleServer}. */
final class SimulatedServer {
  private static final Logger LOG = LoggerFactory.getLogger(SimulatedServer.class);
  private static final long DISK_RESERVE_BYTES = 1 << 30;

  private final Scheduler scheduler;
  private final SimulatedNetwork network;
  private final Supplier<KeyRing> keyRing;
  private final SimulatedDisks disks;
  private @Nullable SimulatedBucket bucket;
  private final BadSector badSector = new BadSector();
  private final DiskHang diskHang;
  private ServerSettings settings;
  private SimulatedProcess process;
  private CompletableFuture<ShuffleServer> server = new CompletableFuture<>();
  private Duration restartDelay = Duration.ofSeconds(1);
  private @Nullable Runnable afterNextExit;
  private long stepCount;
  private long crashStep = -1;
  private Runnable crashAction = this::losePower;
  private boolean handoffSupported = true;
  private boolean overlapEnabled;
  private @Nullable SimulatedSuccessor successor;
  private CompletableFuture<ShuffleServer> successorServer = new CompletableFuture<>();
  private int takeoverCount;
  private final Map<Path, SimulatedProcess> lockOwners = new HashMap<>();
  private final List<String> unlockedWrites = new ArrayList<>();
  private int plannedStopCount;
  private boolean removed;
  private boolean member = true;
  private boolean addressChangePending;
  private boolean restartsSuspended;
  private boolean restartDue;

  SimulatedServer(
      Scheduler scheduler,
      SimulatedNetwork network,
      Supplier<KeyRing> keyRing,
      @Nullable SimulatedBucket bucket,
      ServerSettings settings) {
    this.bucket = bucket;
    this.scheduler = scheduler;
    this.network = network;
    this.keyRing = keyRing;
    this.settings = settings;
    this.disks = new SimulatedDisks(scheduler.getRandom());
    this.diskHang = new DiskHang(scheduler);
    if (bucket != null) {
      limitDiskSpace(settings.storage().bufferBytes() * 3 / 4);
    }
    this.process = startProcess();
  }

  /** Leaves {@code byteCount} bytes for files, beside the reserve of each disk. */
  void limitDiskSpace(long byteCount) {
    disks.setUsableBytes(DISK_RESERVE_BYTES + byteCount);
  }

  StorageStatistics getStatistics() {
    CompletableFuture<StorageStatistics> statistics = requestStatistics();
    scheduler.runUntil(statistics::isDone, SimulatedCluster.WAIT_LIMIT);
    return statistics.join();
  }

  CompletableFuture<StorageStatistics> requestStatistics() {
    return server.join().getStatus().thenApply(ServerStatus::storage);
  }

  String getName() {
    return settings.name();
  }

  /** Returns the name of the machine on the network, which a successor does not share. */
  String getHost() {
    return getAddress().host();
  }

  String getRack() {
    return settings.rack();
  }

  Address getAddress() {
    return settings.listenAddress();
  }

  /** Returns the incarnation of the running server. */
  long getIncarnation() {
    return server.join().getIncarnation();
  }

  String getVersion() {
    return settings.version();
  }

  List<Path> getDirectories() {
    return settings.storage().directories();
  }

  SimulatedDisks getDisks() {
    return disks;
  }

  BadSector getBadSector() {
    return badSector;
  }

  SimulatedProcess getProcess() {
    return process;
  }

  /** Returns the number of disk-changing operations and object store steps of all incarnations. */
  long getStepCount() {
    return stepCount;
  }

  int getPlannedStopCount() {
    return plannedStopCount;
  }

  boolean isRemoved() {
    return removed;
  }

  /** Returns false once the operator has removed or replaced it, even if it still runs. */
  boolean isMember() {
    return member && !removed;
  }

  void endMembership() {
    member = false;
  }

  boolean isRunning() {
    return process.isAlive() && server.isDone() && !server.isCompletedExceptionally();
  }

  void setRestartDelay(Duration delay) {
    restartDelay = delay;
  }

  /** Runs {@code task} when the current process has ended, before the next one starts. */
  void runAfterNextExit(Runnable task) {
    afterNextExit = task;
  }

  /** Cuts the power just before step {@code step} of {@link #getStepCount}; -1 cancels it. */
  void losePowerAtStep(long step) {
    failAtStep(step, this::losePower);
  }

  /** Runs {@code fault} just before step {@code step} of {@link #getStepCount}. */
  void failAtStep(long step, Runnable fault) {
    crashStep = step;
    crashAction = fault;
  }

  /** Sets whether later processes use shared memory. */
  void setHandoffSupported(boolean supported) {
    handoffSupported = supported;
  }

  /** Lets later processes overlap with their successors. */
  void enableOverlap() {
    overlapEnabled = true;
  }

  void killSuccessor() {
    if (successor != null) {
      successor.kill();
    }
  }

  int getTakeoverCount() {
    return takeoverCount;
  }

  /** Returns the disk operations and locks of a process while another had the directory's lock. */
  List<String> getUnlockedWrites() {
    return unlockedWrites;
  }

  /** Makes the next process listen on another port. */
  void changeAddressAtNextStart() {
    addressChangePending = true;
  }

  void removeObjectStoreAtNextStart() {
    bucket = null;
  }

  /** Keeps the server down after its next exit, until {@link #resumeRestarts}. */
  void suspendRestarts() {
    restartsSuspended = true;
  }

  void resumeRestarts() {
    restartsSuspended = false;
    if (restartDue) {
      restart();
    }
  }

  /** Kills the process, erases the disks, and restarts after {@code delay}. */
  void erase(Duration delay) {
    setRestartDelay(delay);
    runAfterNextExit(disks::erase);
    process.close();
  }

  /** Blocks every disk operation for {@code duration}, and returns at its end. */
  void hangDisks(Duration duration) {
    diskHang.runFor(duration);
  }

  /** Kills the process for good. */
  void destroy() {
    removed = true;
    process.close();
  }

  void requestStop() {
    server.thenAccept(ShuffleServer::requestStop);
  }

  /** Kills the process and drops unsynced writes. Peers hear nothing until the machine is back. */
  void losePower() {
    String name = getHost();
    scheduler.schedule(restartDelay, network.partition((source, target) -> source.equals(name)));
    killSuccessor();
    process.close();
    disks.losePower();
  }

  private SimulatedProcess startProcess() {
    SimulatedProcess newProcess = new SimulatedProcess(scheduler, getHost());
    successor = newSuccessor(newProcess);
    server = startServer(newProcess, null, successor);
    return newProcess;
  }

  private @Nullable SimulatedSuccessor newSuccessor(SimulatedProcess owner) {
    return overlapEnabled
        ? new SimulatedSuccessor(
            scheduler,
            owner,
            operation -> beforeStep(owner, operation, Path.of("/state")),
            this::startSuccessor)
        : null;
  }

  /** Its own successor is not modelled. */
  private SimulatedProcess startSuccessor(String targetVersion, Predecessor predecessor) {
    if (!targetVersion.isEmpty()) {
      updateSettings(targetVersion, getAddress());
    }
    SimulatedProcess newProcess = new SimulatedProcess(scheduler, getHost());
    successorServer = startServer(newProcess, predecessor, null);
    return newProcess;
  }

  private CompletableFuture<ShuffleServer> startServer(
      SimulatedProcess owner, @Nullable Predecessor predecessor, @Nullable Successor nextProcess) {
    owner.addExitListener(() -> onExit(owner));
    SimulatedNetwork.Host host = network.attach(owner);
    CompletableFuture<ShuffleServer> started =
        ShuffleServer.start(
            settings,
            owner,
            host,
            trackLocks(newFileAccess(owner), owner),
            bucket == null
                ? null
                : bucket.connect(owner, step -> beforeStep(owner, step, Path.of("/bucket"))),
            keyRing,
            new Overlap(
                predecessor,
                nextProcess,
                host::setPortSharing,
                /* followsCrash= */ false,
                /* bootId= */ ""));
    started
        .thenCompose(ShuffleServer::getTerminationFuture)
        .whenComplete(
            (termination, failure) -> {
              if (owner.isAlive()) {
                onTermination(termination, failure);
                owner.close();
              }
            });
    return started;
  }

  private FileAccess trackLocks(FileAccess files, SimulatedProcess owner) {
    return new ForwardingFileAccess(files) {
      @Override
      public Closeable lockDirectory(Path directory) throws IOException {
        super.lockDirectory(directory).close();
        checkLockOwner(owner, "lock", directory);
        lockOwners.put(directory, owner);
        return () -> lockOwners.remove(directory, owner);
      }
    };
  }

  private void checkLockOwner(SimulatedProcess caller, String operation, Path directory) {
    SimulatedProcess owner = lockOwners.getOrDefault(directory, caller);
    if (!owner.equals(caller) && owner.isAlive()) {
      unlockedWrites.add(operation + " in " + directory);
    }
  }

  private FileAccess newFileAccess(SimulatedProcess owner) {
    FileAccess files =
        diskHang.wrap(
            badSector.wrap(
                disks.newFileAccess((operation, path) -> beforeStep(owner, operation, path))));
    return handoffSupported
        ? files
        : new ForwardingFileAccess(files) {
          @Override
          public @Nullable SharedMemory openSharedMemory(
              List<Path> dataDirectories, long bufferBytes) {
            return null;
          }
        };
  }

  private void onTermination(@Nullable Termination termination, @Nullable Throwable failure) {
    if (termination == null) {
      LOG.warn("The server failed to start: {}", String.valueOf(failure));
      return;
    }
    plannedStopCount++;
    removed = !termination.refusal().isEmpty();
    if (!termination.targetVersion().isEmpty()) {
      updateSettings(termination.targetVersion(), getAddress());
    }
  }

  private void onExit(SimulatedProcess exited) {
    SimulatedProcess next = successor == null ? null : successor.getProcess();
    if (exited.equals(next)) {
      return;
    }
    if (next != null && next.isAlive()) {
      process = next;
      server = successorServer;
      successor = null;
      takeoverCount++;
      return;
    }
    Runnable task = afterNextExit;
    afterNextExit = null;
    if (task != null) {
      scheduler.schedule(Duration.ZERO, task);
    }
    if (!removed) {
      scheduler.schedule(restartDelay, this::restart);
    }
  }

  private void restart() {
    restartDue = restartsSuspended;
    if (!restartDue) {
      if (addressChangePending) {
        addressChangePending = false;
        updateSettings(getVersion(), new Address(getHost(), getAddress().port() + 1));
      }
      process = startProcess();
    }
  }

  private void updateSettings(String version, Address listenAddress) {
    settings =
        new ServerSettings(
            settings.name(),
            settings.rack(),
            version,
            listenAddress,
            settings.advertisedAddress(),
            settings.httpAddress(),
            settings.coordinators(),
            settings.storage(),
            settings.readBufferBytes(),
            settings.hotGroupBytes(),
            settings.repairBytesPerSecond(),
            settings.repairBatchBytes(),
            settings.heartbeatInterval());
  }

  private void beforeStep(SimulatedProcess caller, String operation, Path path) {
    if (caller.isAlive() && stepCount++ == crashStep) {
      LOG.info("FAULT: before {} of {}", operation, path);
      crashAction.run();
    }
    if (!caller.isAlive()) {
      throw new SimulatedProcess.KilledError();
    }
    // An fsync changes no content.
    if (!operation.startsWith("sync")) {
      checkLockOwner(caller, operation, path.resolveSibling(".").normalize());
    }
  }
}
