package io.faro.coordinator.membership;

import io.faro.coordinator.state.Checks;
import io.faro.coordinator.state.ClusterState;
import io.faro.coordinator.state.CoordinatorGroup;
import io.faro.coordinator.state.StateWriter;
import io.faro.core.Address;
import io.faro.transport.proto.CoordinatorList;
import io.faro.transport.proto.CoordinatorRequest;
import io.faro.transport.proto.CoordinatorState;
import io.faro.transport.proto.CoordinatorStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The commands that change the coordinator group. Each fails with {@code UNAVAILABLE} until its
 * change has taken effect, so the client's retries wait for it, also across a change of leader.
 */
public final class GroupAdministration {
  private static final int MAX_COORDINATORS = 7;

  private final StateWriter writer;
  private final ClusterState state;
  private final CoordinatorGroup group;

  public GroupAdministration(StateWriter writer, CoordinatorGroup group) {
    this.writer = writer;
    this.state = writer.getState();
    this.group = group;
    // The first status must already list the members that have yet to join.
    group.requestMembers(state.getCluster().getCoordinatorAddressesList());
  }

  public static boolean isHealthy(CoordinatorStatus member) {
    return member.getState() == CoordinatorState.COORDINATOR_STATE_LEADER
        || member.getState() == CoordinatorState.COORDINATOR_STATE_FOLLOWER;
  }

  public static Optional<CoordinatorStatus> findMember(
      List<CoordinatorStatus> members, String address) {
    return members.stream().filter(member -> member.getAddress().equals(address)).findFirst();
  }

  public static Optional<CoordinatorStatus> findFollower(List<CoordinatorStatus> members) {
    return members.stream()
        .filter(member -> member.getState() == CoordinatorState.COORDINATOR_STATE_FOLLOWER)
        .findFirst();
  }

  public void tick() {
    List<String> addresses = state.getCluster().getCoordinatorAddressesList();
    writer.runAfterCommit(() -> group.requestMembers(addresses));
  }

  public CoordinatorList addCoordinator(CoordinatorRequest request) {
    String address = Address.parse(request.getAddress()).toString();
    if (!state.getCluster().getCoordinatorAddressesList().contains(address)) {
      if (state.getCluster().getCoordinatorAddressesCount() >= MAX_COORDINATORS) {
        throw Checks.newPreconditionFailure(
            "the group has its maximum of " + MAX_COORDINATORS + " coordinators");
      }
      writer.writeCluster(state.getCluster().toBuilder().addCoordinatorAddresses(address));
    }
    List<CoordinatorStatus> members = group.listMembers();
    CoordinatorStatus member =
        findMember(members, address).orElse(CoordinatorStatus.getDefaultInstance());
    if (!isHealthy(member)) {
      throw Checks.newUnavailableFailure(
          "coordinator '%s' has not joined yet, and will once it runs with an empty data directory. %s"
              .formatted(address, member.getDetail()));
    }
    return toList(members);
  }

  public CoordinatorList removeCoordinator(CoordinatorRequest request) {
    String address = Address.parse(request.getAddress()).toString();
    List<CoordinatorStatus> members = group.listMembers();
    List<String> addresses = new ArrayList<>(state.getCluster().getCoordinatorAddressesList());
    if (addresses.remove(address)) {
      // A coordinator that has never joined does not count towards the quorum.
      List<CoordinatorStatus> voters =
          members.stream()
              .filter(
                  member ->
                      !member.getPeerId().isEmpty() && addresses.contains(member.getAddress()))
              .toList();
      if (voters.stream().filter(GroupAdministration::isHealthy).count() * 2 <= voters.size()) {
        throw Checks.newPreconditionFailure(
            "without '" + address + "', the running coordinators would not form a quorum");
      }
      writer.writeCluster(
          state.getCluster().toBuilder()
              .clearCoordinatorAddresses()
              .addAllCoordinatorAddresses(addresses));
    }
    if (findMember(members, address).isPresent()) {
      throw Checks.newUnavailableFailure("coordinator '" + address + "' is being removed");
    }
    return toList(members);
  }

  /** A retry cannot tell "any follower" from a finished transfer, so that case does not wait. */
  public CoordinatorList transferLeader(CoordinatorRequest request) {
    List<CoordinatorStatus> members = group.listMembers();
    boolean anyFollower = request.getAddress().isEmpty();
    CoordinatorStatus target =
        (anyFollower
                ? findFollower(members)
                : findMember(members, Address.parse(request.getAddress()).toString()))
            .filter(GroupAdministration::isHealthy)
            .orElseThrow(
                () ->
                    Checks.newPreconditionFailure(
                        anyFollower
                            ? "no follower is ready"
                            : "'" + request.getAddress() + "' is not a ready member of the group"));
    if (target.getState() != CoordinatorState.COORDINATOR_STATE_LEADER) {
      writer.runAfterCommit(() -> group.requestLeadershipTransfer(target.getAddress()));
      if (!anyFollower) {
        throw Checks.newUnavailableFailure(
            "the leadership is moving to '" + target.getAddress() + "'");
      }
    }
    return toList(members);
  }

  private static CoordinatorList toList(List<CoordinatorStatus> members) {
    return CoordinatorList.newBuilder().addAllCoordinators(members).build();
  }
}
