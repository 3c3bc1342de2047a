package io.faro.coordinator.state;

import io.faro.coordinator.proto.Change;
import io.faro.coordinator.proto.ClusterRecord;
import io.faro.coordinator.proto.IdRange;
import io.faro.coordinator.proto.LockRecord;
import io.faro.coordinator.proto.StateSnapshot;
import io.faro.coordinator.proto.UpgradeRecord;
import io.faro.core.Address;
import io.faro.core.FeatureLevel;
import io.faro.transport.proto.UpgradeState;
import java.util.List;

/** The states that a Raft group starts with. */
public final class InitialStates {
  /** No cluster issues 2^20 application ids or map versions in a second. */
  public static final long IDS_PER_SECOND = 1 << 20;

  private InitialStates() {}

  /**
   * Returns the state of a new cluster.
   *
   * @param firstApplicationId the time in epoch milliseconds. Credentials and blocks name only the
   *     application, so its id must differ from those of the clusters that had the same key before.
   */
  public static StateSnapshot createCluster(
      String clusterId, long firstApplicationId, List<Address> coordinators) {
    ClusterRecord.Builder cluster =
        ClusterRecord.newBuilder()
            .setClusterId(clusterId)
            .setMapVersion(1)
            .setNextServerId(1)
            .setNextApplicationId(firstApplicationId)
            .setFeatureLevel(FeatureLevel.LATEST.getNumber())
            .addAllCoordinatorAddresses(
                coordinators.stream().map(Address::toString).distinct().toList());
    return StateSnapshot.newBuilder()
        .addChanges(Change.newBuilder().setPutCluster(cluster))
        .build();
  }

  /**
   * Returns the state that continues {@code recoveredState}, which may lack committed entries. An
   * upgrade is paused and the locks are dropped, because both may have advanced in the lost
   * entries.
   */
  public static StateSnapshot recoverCluster(
      StateSnapshot recoveredState, Address address, long epochMillis) {
    ClusterState state = ClusterState.fromSnapshot(recoveredState);
    ClusterRecord.Builder cluster = skipLostIds(state.getCluster(), 0, epochMillis).toBuilder();
    if (!cluster.getCoordinatorAddressesList().contains(address.toString())) {
      cluster.addCoordinatorAddresses(address.toString());
    }
    state.applyChange(Change.newBuilder().setPutCluster(cluster).build());
    for (LockRecord lock : List.copyOf(state.getLocks())) {
      state.applyChange(Change.newBuilder().setRemoveLock(lock.getLockId()).build());
    }
    if (state.getUpgrade().getStatus().getState() == UpgradeState.UPGRADE_STATE_RUNNING) {
      UpgradeRecord.Builder upgrade = state.getUpgrade().toBuilder();
      upgrade
          .getStatusBuilder()
          .setState(UpgradeState.UPGRADE_STATE_PAUSED)
          .setPauseReason("the coordinators were recovered from quorum loss");
      state.applyChange(Change.newBuilder().setPutUpgrade(upgrade).build());
    }
    return state.toSnapshot();
  }

  /**
   * Advances the counters of {@code cluster} past every value that lost log entries may have
   * issued, and past {@code observedValue}. They follow the clock, so that a second recovery from
   * the same disk does not repeat the values issued after the first.
   */
  public static ClusterRecord skipLostIds(
      ClusterRecord cluster, long observedValue, long epochMillis) {
    long highestValue =
        Math.max(observedValue, Math.max(cluster.getMapVersion(), cluster.getNextApplicationId()));
    long nextValue =
        Math.max(highestValue + IDS_PER_SECOND, (epochMillis / 1_000 + 1) * IDS_PER_SECOND);
    return cluster.toBuilder()
        .setMapVersion(nextValue)
        .setRecoveryMapVersion(nextValue)
        .setNextApplicationId(nextValue)
        .addUnknownApplicationIds(
            IdRange.newBuilder().setStart(cluster.getNextApplicationId()).setEnd(nextValue))
        .build();
  }
}
