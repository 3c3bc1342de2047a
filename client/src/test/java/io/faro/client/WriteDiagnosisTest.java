package io.faro.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.faro.transport.proto.WriteRefusal;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What a writer tells its caller and the operator about a write that fails or waits. */
class WriteDiagnosisTest extends ClientTestBase {
  @Test
  void failsPromptlyWhenTheDisksOfAllServersAreFull() {
    startCluster(6);
    commitAttempt(0, 100);
    servers.forEach(ScriptedServer::fillDisks);

    assertThat(
            awaitFailure(startAttempt(1, 3000), Duration.ofSeconds(4), OutOfSpaceException.class))
        .hasMessageContainingAll("the disks of all servers are full", "server1:1: disks full");
  }

  @ParameterizedTest
  @EnumSource(names = {"WRITE_REFUSAL_DECOMMISSIONING", "WRITE_REFUSAL_DISKS_FAILED"})
  void doesNotWaitForAServerThatWillTakeNoWrites(WriteRefusal refusal) {
    startCluster(3);
    servers.forEach(ScriptedServer::fillDisks);
    getServer(1).refuseWrites(refusal);

    awaitFailure(startAttempt(0, 100), Duration.ofSeconds(4), OutOfSpaceException.class);
  }

  @ParameterizedTest
  @EnumSource(names = {"WRITE_REFUSAL_DECOMMISSIONING", "WRITE_REFUSAL_DISKS_FULL"})
  void findsNewServersIfAllKnownOnesRefuse(WriteRefusal refusal) {
    startCluster(3);
    servers.forEach(server -> server.refuseWrites(refusal));
    servers.add(new ScriptedServer(this, 4));
    servers.add(new ScriptedServer(this, 5));
    publishClusterMap();

    await(startAttempt(0, 100), Duration.ofSeconds(2));

    assertThat(listHolderIds()).containsExactly(4, 5);
  }

  @Test
  void savesADiskCopyOnTheLastServerWithSpace() {
    startCluster(6);
    servers.subList(0, 5).forEach(ScriptedServer::fillDisks);

    commitAttempt(0, 100);

    assertThat(listHolderIds()).containsExactly(6);
    assertThat(getServer(6).pushes).anyMatch(push -> push.getSync());
  }

  @Test
  void waitsForARestartingServerWhileTheDisksOfTheOthersAreFull() {
    startCluster(4);
    servers.subList(0, 3).forEach(ScriptedServer::fillDisks);
    getServer(4).stop();
    CompletableFuture<MapCommit> commit = startAttempt(0, 100);
    scheduler.runFor(Duration.ofSeconds(90));

    getServer(4).start();

    await(commit, SECOND);
    assertThat(listHolderIds()).containsExactly(4);
  }

  @Test
  void reportsTheWaitForAPausedServerUnderItsId() {
    startCluster(3);
    commitAttempt(0, 100);
    getServer(2).pause();
    await(startAttempt(1, 100), SECOND);
    scheduler.runFor(Duration.ofSeconds(6));

    assertThat(servers.stream().flatMap(server -> server.reportedWaits.stream()))
        .singleElement()
        .satisfies(
            times ->
                assertThat(times.getMillisByServerIdList())
                    .anyMatch(entry -> entry.getId() == 2 && entry.getMillis() > 499));
  }
}
