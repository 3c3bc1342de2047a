package io.faro.coordinator.raft;

import com.google.protobuf.InvalidProtocolBufferException;
import io.faro.coordinator.proto.ChangeBatch;
import io.faro.coordinator.proto.StateSnapshot;
import io.faro.coordinator.state.ClusterState;
import io.faro.core.FeatureLevel;
import io.faro.core.LocalFiles;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.MD5FileUtil;
import org.jspecify.annotations.Nullable;

/** Applies the Raft log to a {@link ClusterState}, and keeps snapshots of it. */
final class RaftStateMachine extends BaseStateMachine {
  /** The reply to a batch that took effect. */
  static final Message APPLIED = Message.valueOf("applied");

  private final SimpleStateMachineStorage storage = new SimpleStateMachineStorage();
  private final StorageRepair repair;
  private ClusterState state = new ClusterState();
  private volatile @Nullable Throwable logFailure;

  RaftStateMachine(StorageRepair repair) {
    this.repair = repair;
  }

  synchronized int getApplicationCount() {
    return state.getApplications().size();
  }

  synchronized StateSnapshot getSnapshot() {
    return state.toSnapshot();
  }

  synchronized FeatureLevel getFeatureLevel() {
    return state.getFeatureLevel();
  }

  synchronized boolean hasCluster() {
    return state.hasCluster();
  }

  /** Returns why a write of the log failed. Ratis then fails every later write, but stays alive. */
  Optional<Throwable> findLogFailure() {
    return Optional.ofNullable(logFailure);
  }

  static ChangeBatch parseBatch(LogEntryProto entry) throws InvalidProtocolBufferException {
    return ChangeBatch.parseFrom(
        entry.getStateMachineLogEntry().getLogData().asReadOnlyByteBuffer());
  }

  @Override
  public void initialize(RaftServer server, RaftGroupId groupId, RaftStorage raftStorage)
      throws IOException {
    getLifeCycle()
        .startAndTransition(
            () -> {
              super.initialize(server, groupId, raftStorage);
              storage.init(raftStorage);
              loadSnapshot();
              // Ratis reads the log next.
              repair.deleteSegmentsBeforeGap(getLastAppliedTermIndex().getIndex());
            });
  }

  @Override
  public StateMachineStorage getStateMachineStorage() {
    return storage;
  }

  @Override
  public synchronized CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
    LogEntryProto entry = transaction.getLogEntry();
    try {
      boolean applied = state.applyBatch(parseBatch(entry));

      updateLastAppliedTermIndex(entry.getTerm(), entry.getIndex());
      return CompletableFuture.completedFuture(applied ? APPLIED : Message.EMPTY);
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException("Raft log entry " + entry.getIndex() + " is malformed", e);
    }
  }

  @Override
  public void notifyLogFailed(Throwable cause, LogEntryProto failedEntry) {
    logFailure = cause;
  }

  /** Ratis calls this on the thread that applies entries, so the state matches the position. */
  @Override
  public long takeSnapshot() throws IOException {
    TermIndex position = getLastAppliedTermIndex();
    File file = storage.getSnapshotFile(position.getTerm(), position.getIndex());
    LocalFiles.writeDurably(file.toPath(), getSnapshot().toByteArray());
    FileInfo fileInfo = new FileInfo(file.toPath(), MD5FileUtil.computeAndSaveMd5ForFile(file));
    // Ratis prefers a snapshot with a digest, and now deletes the entries that the older one needs.
    StorageRepair.syncPath(file.toPath().resolveSibling("."));
    storage.updateLatestSnapshot(new SingleFileSnapshotInfo(fileInfo, position));
    return position.getIndex();
  }

  /** Ratis requires the paused state while it installs a snapshot from the leader. */
  @Override
  public void pause() {
    try {
      repair.syncReceivedSnapshots();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot sync the leader's snapshot", e);
    }
    getLifeCycle().compareAndTransition(LifeCycle.State.RUNNING, LifeCycle.State.PAUSING);
    getLifeCycle().compareAndTransition(LifeCycle.State.PAUSING, LifeCycle.State.PAUSED);
  }

  @Override
  public void reinitialize() throws IOException {
    getLifeCycle().startAndTransition(this::loadSnapshot);
    repair.syncGroupDirectory();
  }

  private void loadSnapshot() throws IOException {
    SingleFileSnapshotInfo snapshot = storage.loadLatestSnapshot();
    if (snapshot == null) {
      return;
    }
    Path file = snapshot.getFile().getPath();
    // A crash may have come between writing the snapshot and writing its digest.
    if (snapshot.getFile().getFileDigest() != null) {
      MD5FileUtil.verifySavedMD5(file.toFile(), MD5FileUtil.computeMd5ForFile(file.toFile()));
    }
    ClusterState loaded =
        ClusterState.fromSnapshot(StateSnapshot.parseFrom(Files.readAllBytes(file)));
    synchronized (this) {
      state = loaded;

      setLastAppliedTermIndex(snapshot.getTermIndex());
    }
  }
}
