package io.faro.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.faro.core.ShuffleKey;
import io.faro.storage.RepairTable.Cause;
import io.faro.storage.RepairTable.Pass;
import io.faro.storage.RepairTable.Totals;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class RepairTableTest extends StoreFixture {
  private static final GroupKey GROUP = new GroupKey(7, getPlacement(SHUFFLE));
  private static final int GROUP_BYTES = 100;

  private RepairTable table;

  @BeforeEach
  void openWithOneGroup() {
    open();
    table = store.getRepairTable();
    appendBlock(SHUFFLE);
  }

  @ParameterizedTest
  @EnumSource
  void groupThatIsMarkedDuringItsPassNeedsAnother(Cause cause) {
    table.markGroup(GROUP, cause);
    Pass firstPass = startPass();
    table.markGroup(GROUP, cause);
    assertThat(startPass()).isNull();

    firstPass.finish(List.of(), /* listingComplete= */ true);
    assertThat(table.getTotals().pendingBytes()).isEqualTo(GROUP_BYTES);

    startPass().finish(List.of(), /* listingComplete= */ true);
    assertThat(table.getTotals()).isEqualTo(new Totals(0, 0, 0, false));
  }

  @Test
  void onlyALossOrAFailedPassIsBacklog() {
    table.markGroup(GROUP, Cause.APPEND);
    assertThat(table.getTotals().backlogBytes()).isZero();
    startPass().fail();
    assertThat(table.getTotals().backlogBytes()).isEqualTo(GROUP_BYTES);
    assertThat(startPass()).isNull();

    table.offerFailedGroups();
    Pass pass = startPass();
    table.markGroup(GROUP, Cause.APPEND);
    pass.finish(List.of(), /* listingComplete= */ true);
    assertThat(table.getTotals()).isEqualTo(new Totals(GROUP_BYTES, 0, 0, false));

    table.markGroup(GROUP, Cause.LOSS);
    assertThat(table.getTotals().backlogBytes()).isEqualTo(GROUP_BYTES);
  }

  @Test
  void misplacedAppendCountsAsHiddenOnlyAfterALossOnAnotherServer() {
    table.markGroup(GROUP, Cause.APPEND);
    startPass().finish(List.of(), /* listingComplete= */ false);
    assertThat(table.getTotals().hiddenBytes()).isZero();

    table.recordLossElsewhere();
    assertThat(table.getTotals().hiddenBytes()).isEqualTo(GROUP_BYTES);

    table.retryHiddenGroups();
    startPass().finish(List.of(), /* listingComplete= */ true);
    assertThat(table.getTotals()).isEqualTo(new Totals(0, 0, 0, false));
  }

  @Test
  void singleCopyThatADiskHidesIsNoBacklogAndKeepsItsMark() {
    append(SHUFFLE, GROUP.placement(), Block.listOfAttempt(1, 1, 76), true).synced().join();

    startPass().finish(List.of(), /* listingComplete= */ false);

    assertThat(table.getTotals()).isEqualTo(new Totals(0, 0, 2 * GROUP_BYTES, true));
    assertThat(listGroups().get(0).singleCopy()).isTrue();
  }

  @Test
  void passOfADeletedGroupDoesNotSettleItsSuccessor() {
    table.markGroup(GROUP, Cause.LOSS);
    Pass deletedPass = startPass();
    store.deleteApplication(SHUFFLE.applicationId());
    assertThat(table.getTotals()).isEqualTo(new Totals(0, 0, 0, false));
    appendBlock(SHUFFLE);
    table.markGroup(GROUP, Cause.LOSS);
    Pass pass = startPass();

    deletedPass.finish(List.of(), /* listingComplete= */ true);

    assertThat(table.getTotals().pendingBytes()).isEqualTo(GROUP_BYTES);
    assertThat(startPass()).isNull();
    pass.finish(List.of(), /* listingComplete= */ true);
    assertThat(table.getTotals().pendingBytes()).isZero();
  }

  @Test
  void lossOfAPeerMarksOnlyItsStoredGroups() {
    List<ShuffleKey> others = List.of(new ShuffleKey(7, 2), new ShuffleKey(7, 3));
    others.forEach(this::appendBlock);
    table.addPeers(GROUP, List.of(2, 3));
    table.addPeers(new GroupKey(7, getPlacement(others.get(0))), List.of(3));
    table.addPeers(new GroupKey(7, getPlacement(others.get(1))), List.of(2));
    store.deleteShuffle(others.get(1), Long.MAX_VALUE);

    assertThat(table.markGroupsOfLostPeer(2)).containsExactly(SHUFFLE);

    assertThat(table.getTotals()).isEqualTo(new Totals(GROUP_BYTES, GROUP_BYTES, 0, true));
    assertThat(startPass().getGroup().peerIds()).containsExactly(3);
    assertThat(table.markGroupsOfLostPeer(2)).isEmpty();
  }

  @Test
  void onlyACompletePassAfterTheLastAppendResolvesUnknownPeers() {
    restart();
    table = store.getRepairTable();
    table.markGroup(GROUP, Cause.LOSS);
    startPass().finish(List.of(2), /* listingComplete= */ false);
    assertThat(table.hasUnknownPeers()).isTrue();

    table.markGroup(GROUP, Cause.LOSS);
    Pass earlierPass = startPass();
    appendBlock(SHUFFLE);
    earlierPass.finish(List.of(2), /* listingComplete= */ true);
    assertThat(table.hasUnknownPeers()).isTrue();

    table.markGroup(GROUP, Cause.LOSS);
    startPass().finish(List.of(3), /* listingComplete= */ true);
    assertThat(table.hasUnknownPeers()).isFalse();
    assertThat(listGroups().get(0).peerIds()).containsExactly(2, 3);
  }

  @Test
  void storeAboveItsHeapBudgetIndexesNoPeer() {
    metadataBytes = 100;
    restart();

    store.getRepairTable().addPeers(GROUP, List.of(2));

    assertThat(listGroups().get(0).peerIds()).containsExactly(RepairTable.UNKNOWN_PEER_ID);
  }

  @Test
  void scanListsEachGroupOnceInBoundedPagesWhileOthersAreDeleted() {
    store.deleteApplication(SHUFFLE.applicationId());
    List<ShuffleKey> expected = new ArrayList<>();
    for (int index = 0; index < 1500; index++) {
      expected.add(new ShuffleKey(1 + index / 700, index));
    }
    expected.forEach(this::appendBlock);
    List<ShuffleKey> listed = new ArrayList<>();

    store.scanGroups(
        page -> {
          assertThat(page).hasSizeLessThan(expected.size() / 2);
          for (StoredGroup group : page) {
            listed.add(group.getShuffle());
            store.deleteShuffle(group.getShuffle(), Long.MAX_VALUE);
          }
        });

    assertThat(listed).isEqualTo(expected);
  }

  private void appendBlock(ShuffleKey shuffle) {
    append(shuffle, Block.listOfAttempt(0, 1, 76));
  }
}
