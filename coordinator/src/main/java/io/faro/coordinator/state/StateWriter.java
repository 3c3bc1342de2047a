package io.faro.coordinator.state;

import io.faro.coordinator.proto.Change;
import io.faro.coordinator.proto.ChangeBatch;
import io.faro.coordinator.proto.ClusterRecord;
import io.faro.coordinator.proto.StateSnapshot;
import io.faro.core.runtime.EventLoop;
import io.faro.core.runtime.Futures;
import io.faro.transport.proto.ErrorCode;
import io.faro.transport.rpc.RpcException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The leader's copy of the state. A change takes effect in it at once, and is appended to the log
 * in a batch with the changes around it. Whatever leaves the process first waits for {@link
 * #commit}, so no peer acts on a change that may be lost. After a failed append the copy is invalid
 * and every commit fails.
 */
public final class StateWriter {
  private static final Logger LOG = LoggerFactory.getLogger(StateWriter.class);
  private static final int TARGET_BATCH_BYTES = 256 << 10;
  private static final int MAX_QUEUED_BATCHES = 64;

  private final ReplicatedLog log;
  private final EventLoop loop;
  private final ClusterState state;

  /** If {@code appending}, the first batch is in flight or about to be. */
  private final Deque<PendingBatch> batches = new ArrayDeque<>();

  private final boolean createsCluster;
  private long sequence;
  private boolean appending;
  private boolean closed;

  public StateWriter(ReplicatedLog log, EventLoop loop) {
    StateSnapshot committedState = log.getCommittedState();
    this.log = log;
    this.loop = loop;
    this.state = ClusterState.fromSnapshot(committedState);
    this.sequence = committedState.getSequence();
    // The first batch, even if empty, proves that the copy was current.
    batches.add(new PendingBatch());
    boolean emptyLog = !state.hasCluster();
    if (emptyLog) {
      for (Change change : log.getInitialState().getChangesList()) {
        write(change.toBuilder());
        commit();
      }
    }
    this.createsCluster = emptyLog && state.getCluster().getRecoveryMapVersion() == 0;
  }

  /** Returns whether this is the first leader of a new cluster, which has issued nothing yet. */
  public boolean createsCluster() {
    return createsCluster;
  }

  public ClusterState getState() {
    return state;
  }

  /** Applies {@code change}. The changes between two calls of {@link #commit} are atomic. */
  public void write(Change.Builder change) {
    Change builtChange = change.build();
    state.applyChange(builtChange);
    PendingBatch batch = getOrAddOpenBatch();
    if (builtChange.hasPutCluster()) {
      batch.clusterChange = builtChange;
    } else {
      batch.changes.addChanges(builtChange);
      batch.byteCount += builtChange.getSerializedSize();
    }
  }

  public void writeCluster(ClusterRecord.Builder cluster) {
    write(Change.newBuilder().setPutCluster(cluster));
  }

  /**
   * Returns a future that completes on the loop when every change so far is committed. Without a
   * leader lease it waits for a later append, even an empty one, to prove that the copy is current.
   */
  public CompletableFuture<Void> commit() {
    if (closed) {
      return CompletableFuture.failedFuture(newLeadershipLostException());
    }
    if (!log.hasLeaderLease()) {
      getOrAddOpenBatch();
    }
    if (batches.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    PendingBatch lastBatch = batches.getLast();
    lastBatch.sealed |= lastBatch.byteCount >= TARGET_BATCH_BYTES;
    if (!appending) {
      // The tasks that are already queued on the loop join this batch.
      appending = true;
      loop.execute(this::appendNextBatch);
    }
    return lastBatch.committed;
  }

  /** Runs {@code action} once the changes of the current operation are committed. */
  public void runAfterCommit(Runnable action) {
    loop.execute(() -> commit().thenRun(action));
  }

  public boolean isOverloaded() {
    return batches.size() > MAX_QUEUED_BATCHES;
  }

  public boolean isClosed() {
    return closed;
  }

  public void close() {
    closed = true;
    while (!batches.isEmpty()) {
      batches.removeFirst().committed.completeExceptionally(newLeadershipLostException());
    }
  }

  private PendingBatch getOrAddOpenBatch() {
    if (batches.isEmpty() || batches.getLast().sealed) {
      batches.add(new PendingBatch());
    }
    return batches.getLast();
  }

  private void appendNextBatch() {
    appending = !closed && !batches.isEmpty();
    if (!appending) {
      return;
    }
    PendingBatch batch = batches.getFirst();
    batch.sealed = true;
    if (batch.clusterChange != null) {
      batch.changes.addChanges(batch.clusterChange);
    }
    log.append(batch.changes.setBaseSequence(sequence++).build())
        .whenCompleteAsync(
            (applied, failure) -> {
              if (!closed && failure != null) {
                LOG.warn("An append to the Raft log failed: {}", Futures.describeFailure(failure));
              }
              if (closed || failure != null || !applied) {
                close();
                return;
              }
              batches.removeFirst();
              appendNextBatch();
              batch.committed.complete(null);
            },
            loop);
  }

  private static RpcException newLeadershipLostException() {
    return new RpcException(ErrorCode.ERROR_CODE_NOT_LEADER, "the coordinator lost its leadership");
  }

  private static final class PendingBatch {
    final ChangeBatch.Builder changes = ChangeBatch.newBuilder();
    final CompletableFuture<Void> committed = new CompletableFuture<>();

    /** Each cluster record replaces the previous one, so only the last is appended. */
    @Nullable Change clusterChange;

    int byteCount;
    boolean sealed;
  }
}
