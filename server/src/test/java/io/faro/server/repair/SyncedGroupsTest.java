package io.faro.server.repair;

import static org.assertj.core.api.Assertions.assertThat;

import io.faro.core.Address;
import io.faro.core.Durability;
import io.faro.core.placement.GroupPlacement;
import io.faro.core.placement.Member;
import io.faro.storage.StoredGroup;
import java.util.List;
import org.junit.jupiter.api.Test;

class SyncedGroupsTest {
  private final SyncedGroups groups = new SyncedGroups();

  @Test
  void replicatedGroupIsSyncedUntilItGrowsOrThePeerCrashes() {
    assertThat(groups.contains(newGroup(Durability.REPLICATED, 1), newPeers(0))).isFalse();

    groups.add(newGroup(Durability.REPLICATED, 1), newPeers(0));

    assertThat(groups.contains(newGroup(Durability.REPLICATED, 1), newPeers(0))).isTrue();
    assertThat(groups.contains(newGroup(Durability.REPLICATED, 2), newPeers(0))).isFalse();
    assertThat(groups.contains(newGroup(Durability.REPLICATED, 1), newPeers(1))).isFalse();
  }

  @Test
  void groupWithDiskDurabilityIsSyncedOnlyByAPass() {
    assertThat(groups.contains(newGroup(Durability.DISK, 1), newPeers(0))).isFalse();

    groups.add(newGroup(Durability.DISK, 1), newPeers(0));

    assertThat(groups.contains(newGroup(Durability.DISK, 1), newPeers(0))).isTrue();
  }

  private static StoredGroup newGroup(Durability durability, long version) {
    return new StoredGroup(
        7, new GroupPlacement(0, 0, 4, 0, 0, List.of(1, 2), durability), 1000, false, version);
  }

  private static List<Member> newPeers(long repairEpoch) {
    return List.of(new Member(2, new Address("peer", 1), 0, Member.Status.ACTIVE, repairEpoch));
  }
}
