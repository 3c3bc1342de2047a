package io.faro.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.faro.coordinator.proto.PeerState;
import io.faro.coordinator.proto.RaftPosition;
import java.util.List;
import org.junit.jupiter.api.Test;

class VoteGateTest {
  private static final long SECOND_NANOS = 1_000_000_000;

  private final VoteGate gate = new VoteGate();

  @Test
  void floorNeedsAnswersThatOverlapEveryMajorityOfTheMember() {
    PeerState behind = newAnswer(newPosition(5, 3, 90));
    PeerState ahead = newAnswer(newPosition(4, 4, 70));
    assertThat(VoteGate.computeFloor(0, List.of())).contains(VoteGate.EMPTY_POSITION);
    assertThat(VoteGate.computeFloor(2, List.of(ahead))).isEmpty();
    assertThat(VoteGate.computeFloor(2, List.of(behind, ahead))).contains(newPosition(5, 4, 70));
    assertThat(VoteGate.computeFloor(4, List.of(behind, ahead))).isEmpty();
    assertThat(VoteGate.computeFloor(4, List.of(behind, behind, ahead))).isPresent();
  }

  @Test
  void oneWitnessGivesAFloor() {
    PeerState witness =
        newAnswer(newPosition(2, 2, 10)).toBuilder()
            .setRequesterPosition(newPosition(2, 2, 15))
            .build();
    assertThat(VoteGate.computeFloor(2, List.of(witness))).contains(newPosition(2, 2, 15));
  }

  @Test
  void gateAdmitsNothingBelowItsFloor() {
    assertThat(gate.acceptsLeader(9)).isFalse();
    assertThat(gate.acceptsCandidate(newPosition(9, 9, 99), true)).isFalse();
    gate.offerFloor(newPosition(5, 4, 70));

    assertThat(gate.acceptsLeader(4)).isFalse();
    assertThat(gate.acceptsLeader(5)).isTrue();
    assertThat(gate.acceptsCandidate(newPosition(6, 4, 69), false)).isFalse();
    assertThat(gate.acceptsCandidate(newPosition(5, 4, 70), false)).isFalse();
    assertThat(gate.acceptsCandidate(newPosition(5, 4, 70), true)).isTrue();
    assertThat(gate.acceptsCandidate(newPosition(6, 4, 70), false)).isTrue();
    gate.recordOwnPosition(newPosition(5, 3, 90));
    assertThat(gate.isCaughtUp()).isFalse();
    gate.recordOwnPosition(newPosition(5, 5, 60));
    assertThat(gate.isCaughtUp()).isTrue();
  }

  @Test
  void witnessedPositionSurvivesRefusedConnectionsButNotAGap() {
    PeerObservation observation = new PeerObservation();
    RaftPosition position = newPosition(2, 2, 15);
    observation.recordResponse(newAnswer(position).toBuilder().setCaughtUp(true).build(), 0);
    observation.recordFailure("refused", SECOND_NANOS);
    observation.recordResponse(newAnswer(newPosition(1, 1, 3)), 2 * SECOND_NANOS);
    assertThat(observation.findWitnessedPosition(2 * SECOND_NANOS)).contains(position);

    assertThat(observation.findWitnessedPosition(4 * SECOND_NANOS)).isEmpty();
    observation.recordFailure("silent", 4 * SECOND_NANOS);
    assertThat(observation.findWitnessedPosition(4 * SECOND_NANOS)).isEmpty();
  }

  private static PeerState newAnswer(RaftPosition position) {
    return PeerState.newBuilder().setPosition(position).build();
  }

  private static RaftPosition newPosition(long currentTerm, long lastLogTerm, long lastLogIndex) {
    return RaftPosition.newBuilder()
        .setCurrentTerm(currentTerm)
        .setLastLogTerm(lastLogTerm)
        .setLastLogIndex(lastLogIndex)
        .build();
  }
}
