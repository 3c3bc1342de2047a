package io.faro.coordinator.leader;

import io.faro.coordinator.proto.ChangeBatch;
import io.faro.coordinator.proto.StateSnapshot;
import io.faro.coordinator.state.ClusterState;
import io.faro.coordinator.state.InitialStates;
import io.faro.coordinator.state.ReplicatedLog;
import io.faro.core.Address;
import io.faro.core.FeatureLevel;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** A log that commits after 2 ms. An entry in flight at a failover may commit later, or never. */
final class FakeLog implements ReplicatedLog {
  private final VirtualTime time;
  private ClusterState state = new ClusterState();
  private StateSnapshot initialState;
  private long term = 1;
  boolean hasLease = true;
  int maxBatchBytes;

  /** The commits wait for this future, as for a majority. */
  CompletableFuture<Void> quorum = CompletableFuture.completedFuture(null);

  FakeLog(VirtualTime time, FeatureLevel initialLevel) {
    this.time = time;
    StateSnapshot.Builder snapshot =
        InitialStates.createCluster("cluster", 1, Address.parseList("c1:1,c2:1,c3:1")).toBuilder();
    if (initialLevel != FeatureLevel.LATEST) {
      snapshot
          .getChangesBuilder(0)
          .getPutClusterBuilder()
          .setFeatureLevel(initialLevel.getNumber());
    }
    this.initialState = snapshot.build();
  }

  void startNextTerm() {
    term++;
  }

  /**
   * Continues with an empty log, as a group that was recovered from {@code recoveredState} does.
   */
  void recoverFrom(StateSnapshot recoveredState) {
    state = new ClusterState();
    initialState =
        InitialStates.recoverCluster(recoveredState, Address.parse("c1:1"), time.getEpochMillis());
  }

  /** Replaces the state without a recovery, as restoring a sole coordinator's disk does. */
  void restore(StateSnapshot snapshot) {
    state = ClusterState.fromSnapshot(snapshot);
  }

  @Override
  public long getLeaderTerm() {
    return term;
  }

  @Override
  public boolean hasLeaderLease() {
    return hasLease;
  }

  @Override
  public String getLeaderAddress() {
    return "";
  }

  @Override
  public String describeMissingLeader() {
    return "";
  }

  @Override
  public StateSnapshot getCommittedState() {
    return state.toSnapshot();
  }

  @Override
  public StateSnapshot getInitialState() {
    return initialState;
  }

  @Override
  public CompletableFuture<Boolean> append(ChangeBatch batch) {
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    long appendTerm = term;
    maxBatchBytes = Math.max(maxBatchBytes, batch.getSerializedSize());
    time.schedule(
        Duration.ofMillis(2),
        () -> {
          if (appendTerm == term || time.getRandom().nextBoolean()) {
            result.complete(state.applyBatch(batch));
          } else {
            result.completeExceptionally(new IOException("the leader changed"));
          }
        });
    return result.thenCombine(quorum, (applied, unused) -> applied);
  }
}
