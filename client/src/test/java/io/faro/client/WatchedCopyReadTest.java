package io.faro.client;

import io.faro.core.Durability;
import io.faro.core.placement.CandidateDepths;
import io.faro.core.placement.CandidateOrder;
import io.faro.core.placement.Member;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Repair accepts a copy on any watched candidate, so a reader must find it there without delay. */
class WatchedCopyReadTest extends ClientTestBase {
  /** The servers whose id is a multiple of {@code rackPeriod} form a rack; 0 declares no racks. */
  @ParameterizedTest
  @ValueSource(ints = {0, 2, 10})
  void readsTheLastWatchedCandidateWhileTheOtherHolderIsDown(int rackPeriod) {
    startCluster(100);
    publishClusterMap(
        server ->
            new Member(
                server.serverId,
                server.getAddress(),
                server.serverId,
                rackPeriod == 0 ? 0 : server.serverId % rackPeriod == 0 ? 1 : 2,
                Member.Status.ACTIVE,
                0));
    createHandle(Durability.REPLICATED, List.of(List.of(10, 1, 3)));
    commitAttempt(0, 100);
    List<Member> order = CandidateOrder.compute(APPLICATION_ID, handle.getPlacement(0), clusterMap);
    List<Member> partners =
        order.subList(0, CandidateDepths.countWatched(order, member -> true)).stream()
            .filter(order.get(0)::isIndependentOf)
            .toList();
    getServer(partners.get(partners.size() - 1).serverId()).blocks.addAll(getServer(1).blocks);
    getServer(1).blocks.clear();
    getServer(10).stop();

    assertComplete(startRead(newOtherClient()), SECOND);
  }

  /** A decommission copies to a leading candidate, which later joins can move to any index. */
  @Test
  void readsTheOnlyCopyOfARemovedHolderWhileAnotherPrimaryIsDown() {
    startCluster(100, Durability.DISK);
    commitAttempt(0, 100);
    ScriptedServer removed = servers.remove(0);
    removed.stop();
    publishClusterMap();
    List<Member> order = CandidateOrder.compute(APPLICATION_ID, handle.getPlacement(0), clusterMap);
    getServer(order.get(order.size() - 1).serverId()).blocks.addAll(removed.blocks);
    getServer(2).stop();

    assertComplete(startRead(newOtherClient()), Duration.ofSeconds(2));
  }
}
