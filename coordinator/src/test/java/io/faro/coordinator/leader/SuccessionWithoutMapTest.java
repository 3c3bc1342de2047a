package io.faro.coordinator.leader;

import static io.faro.transport.proto.ErrorCode.ERROR_CODE_SERVER_REMOVED;
import static org.assertj.core.api.Assertions.assertThat;

import io.faro.coordinator.proto.Change;
import io.faro.coordinator.proto.StateSnapshot;
import io.faro.transport.proto.RegisterServerRequest;
import io.faro.transport.rpc.RpcException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Registrations without a saved map, for a server id that a successor has taken over. The replaced
 * host and a crashed successor send equal ones, so each expected failure has the request of a
 * passing test. See journal/bug-name-taken-back.md.
 */
class SuccessionWithoutMapTest {
  private static final String SUCCESSOR_ADDRESS = "successor:1";
  private static final String NEW_ADDRESS = "new:1";

  private final FakeCluster cluster = new FakeCluster(4);
  private final FakeServer replaced = cluster.servers.get(1);

  @BeforeEach
  void crashServer() {
    replaced.crash();
    cluster.runSeconds(15);
  }

  @Test
  void hostThatLacksTheMapOfItsSuccessorIsRefusedAtANewAddress() {
    registerSuccessor(/* mapSaved= */ true);

    assertRefused(newRequest(NEW_ADDRESS).setMapSaved(false));
  }

  @Test
  void successorThatCrashedBeforeItSavedAMapMovesToANewAddress() {
    registerSuccessor(/* mapSaved= */ false);

    assertAccepted(newRequest(NEW_ADDRESS).setMapSaved(false));
  }

  @Test
  void emptyDirectoriesReplaceADeadSuccessor() {
    registerSuccessor(/* mapSaved= */ true);

    assertAccepted(newRequest(NEW_ADDRESS).clearServerId().setMapSaved(false));
  }

  @Test
  void crashedSuccessorStartsAnEarlierVersionAtANewAddress() {
    registerSuccessor(/* mapSaved= */ true);

    assertAccepted(newRequest(NEW_ADDRESS));
  }

  @Test
  @ExpectedToFail(
      value = "its request equals that of a crashed successor after a rollback",
      withExceptions = AssertionError.class)
  void replacedHostOfAnEarlierVersionIsRefusedAtANewAddress() {
    registerSuccessor(/* mapSaved= */ true);

    assertRefused(newRequest(NEW_ADDRESS));
  }

  @Test
  @ExpectedToFail(
      value = "its request equals that of a successor that crashed before it saved a map",
      withExceptions = AssertionError.class)
  void hostThatASuccessorOfAnEarlierVersionReplacedIsRefusedAtANewAddress() {
    registerSuccessor(/* mapSaved= */ false);

    assertRefused(newRequest(NEW_ADDRESS).setMapSaved(false));
  }

  @Test
  @ExpectedToFail(
      value = "an earlier leader does not record the replacement",
      withExceptions = AssertionError.class)
  void hostThatWasReplacedUnderAnEarlierLeaderIsRefusedAtANewAddress() {
    registerSuccessor(/* mapSaved= */ true);
    StateSnapshot.Builder state = cluster.log.getCommittedState().toBuilder();
    for (int index = 0; index < state.getChangesCount(); index++) {
      Change change = state.getChanges(index);
      if (change.hasPutServer()) {
        state.setChanges(
            index,
            change.toBuilder()
                .setPutServer(change.getPutServer().toBuilder().clearReplacementMapVersion()));
      }
    }
    cluster.log.restore(state.build());
    cluster.failOver();
    cluster.runSeconds(15);

    assertRefused(newRequest(NEW_ADDRESS).setMapSaved(false));
  }

  @Test
  void replacedHostIsRefusedAfterARecoveryFromALaterBackup() {
    checkRecovery(/* backupPrecedesReplacement= */ false);
  }

  @Test
  @ExpectedToFail(
      value = "the recovered log lacks the replacement",
      withExceptions = AssertionError.class)
  void replacedHostIsRefusedAfterARecoveryFromAnEarlierBackup() {
    checkRecovery(/* backupPrecedesReplacement= */ true);
  }

  @Test
  void replacedHostOfAnEarlierVersionIsRefusedAtItsAddress() {
    registerSuccessor(/* mapSaved= */ false);

    assertRefused(newRequest(replaced.address));
  }

  @Test
  @ExpectedToFail(
      value = "its request equals that of the replaced host",
      withExceptions = RpcException.class)
  void crashedSuccessorOfAnEarlierVersionMovesToTheAddressOfTheReplacedHost() {
    registerSuccessor(/* mapSaved= */ false);

    assertAccepted(newRequest(replaced.address));
  }

  private void checkRecovery(boolean backupPrecedesReplacement) {
    StateSnapshot earlierBackup = cluster.log.getCommittedState();
    registerSuccessor(/* mapSaved= */ true);
    cluster.log.recoverFrom(
        backupPrecedesReplacement ? earlierBackup : cluster.log.getCommittedState());
    cluster.failOver();
    cluster.runSeconds(15);
    RegisterServerRequest successor =
        newRequest(SUCCESSOR_ADDRESS)
            .setIncarnation(9)
            .setMapSaved(true)
            .setConfirmedMapVersion(cluster.servers.get(0).clusterMap.getVersion())
            .build();
    cluster.call(leader -> leader.membership.registerServer(successor));
    cluster.runSeconds(15);

    assertRefused(
        newRequest(replaced.address)
            .setMapSaved(true)
            .setConfirmedMapVersion(replaced.clusterMap.getVersion()));
  }

  /** Registers a process with empty directories, which then stays silent until it is dead. */
  private void registerSuccessor(boolean mapSaved) {
    RegisterServerRequest request =
        newRequest(SUCCESSOR_ADDRESS)
            .clearServerId()
            .setIncarnation(7)
            .setMapSaved(mapSaved)
            .build();
    cluster.call(leader -> leader.membership.registerServer(request));
    cluster.runSeconds(15);
  }

  /** Returns the request of a version before 0.2.1 after a crash. */
  private RegisterServerRequest.Builder newRequest(String address) {
    return replaced.newRegistration().setAddress(address).setIncarnation(8);
  }

  private void assertAccepted(RegisterServerRequest.Builder request) {
    cluster.call(leader -> leader.membership.registerServer(request.build()));
    assertThat(cluster.getStatus(replaced).getIncarnation()).isEqualTo(request.getIncarnation());
  }

  private void assertRefused(RegisterServerRequest.Builder request) {
    cluster.assertRefused(
        leader -> leader.membership.registerServer(request.build()),
        ERROR_CODE_SERVER_REMOVED,
        SUCCESSOR_ADDRESS);
  }
}
