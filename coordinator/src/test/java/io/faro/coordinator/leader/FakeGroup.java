package io.faro.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.faro.coordinator.membership.GroupAdministration;
import io.faro.coordinator.state.CoordinatorGroup;
import io.faro.transport.proto.CoordinatorState;
import io.faro.transport.proto.CoordinatorStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Three coordinators that restart in a second. */
final class FakeGroup implements CoordinatorGroup {
  /** Each entry is the address, and "as leader" or "as follower". */
  final List<String> restarts = new ArrayList<>();

  List<String> requestedAddresses = List.of();

  private final FakeCluster cluster;
  private final Map<String, CoordinatorStatus.Builder> membersByAddress = new TreeMap<>();

  FakeGroup(FakeCluster cluster) {
    this.cluster = cluster;
    for (String address : List.of("c1:1", "c2:1", "c3:1")) {
      membersByAddress.put(
          address,
          CoordinatorStatus.newBuilder()
              .setAddress(address)
              .setPeerId(address)
              .setVersion("1")
              .setIncarnation(1)
              .setState(CoordinatorState.COORDINATOR_STATE_FOLLOWER));
    }
    setState("c1:1", CoordinatorState.COORDINATOR_STATE_LEADER);
  }

  void setState(String address, CoordinatorState state) {
    membersByAddress.get(address).setState(state);
  }

  @Override
  public List<CoordinatorStatus> listMembers() {
    return membersByAddress.values().stream().map(CoordinatorStatus.Builder::build).toList();
  }

  @Override
  public List<String> listVoterAddresses() {
    return List.copyOf(membersByAddress.keySet());
  }

  @Override
  public void requestMembers(List<String> addresses) {
    requestedAddresses = addresses;
    membersByAddress.keySet().retainAll(addresses);
  }

  @Override
  public void requestLeadershipTransfer(String address) {
    membersByAddress.values().stream()
        .filter(member -> member.getState() == CoordinatorState.COORDINATOR_STATE_LEADER)
        .forEach(member -> member.setState(CoordinatorState.COORDINATOR_STATE_FOLLOWER));
    setState(address, CoordinatorState.COORDINATOR_STATE_LEADER);
    cluster.failOver();
  }

  @Override
  public void requestRestart(String address, long incarnation, String targetVersion) {
    CoordinatorStatus.Builder member = membersByAddress.get(address);
    if (member.getIncarnation() == incarnation && GroupAdministration.isHealthy(member.build())) {
      assertThat(listMembers()).allMatch(GroupAdministration::isHealthy);
      restarts.add(
          address
              + (member.getState() == CoordinatorState.COORDINATOR_STATE_LEADER
                  ? " as leader"
                  : " as follower"));
      member.setState(CoordinatorState.COORDINATOR_STATE_UNREACHABLE);
      cluster.time.schedule(
          Duration.ofSeconds(1),
          () ->
              member
                  .setIncarnation(incarnation + 1)
                  .setVersion(targetVersion)
                  .setState(CoordinatorState.COORDINATOR_STATE_FOLLOWER));
    }
  }
}
