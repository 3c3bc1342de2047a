package io.faro.coordinator.upgrade;

import io.faro.coordinator.membership.Membership;
import io.faro.coordinator.proto.ServerRecord;
import io.faro.coordinator.state.ClusterState;
import io.faro.coordinator.state.CoordinatorGroup;
import io.faro.transport.proto.StepState;
import io.faro.transport.proto.UpgradeState;
import io.faro.transport.proto.UpgradeStatus;
import io.faro.transport.proto.UpgradeStatusOrBuilder;
import io.faro.transport.proto.UpgradeStep;
import io.faro.transport.proto.UpgradeStepOrBuilder;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** The versions that the servers and coordinators run, and the one that a rollback returns to. */
final class FleetVersions {
  private final ClusterState state;
  private final CoordinatorGroup group;

  FleetVersions(ClusterState state, CoordinatorGroup group) {
    this.state = state;
    this.group = group;
  }

  /** Returns the version that the process of {@code step} must return with. */
  static String getExpectedVersion(UpgradeStepOrBuilder step) {
    return step.getTargetVersion().isEmpty() ? step.getFromVersion() : step.getTargetVersion();
  }

  /** Returns the target of all steps; empty for a rolling restart. */
  static String findCommonTarget(UpgradeStatusOrBuilder upgrade) {
    return findOnlyVersion(upgrade.getStepsList().stream().map(UpgradeStep::getTargetVersion));
  }

  /** Returns a pending step without a target for each server, then for each coordinator. */
  List<UpgradeStep> listProcesses() {
    return Stream.concat(
            state.getServers().stream()
                .sorted(Comparator.comparingInt(server -> server.getMember().getDomain()))
                .map(
                    server ->
                        UpgradeStep.newBuilder()
                            .setServerId(Membership.getId(server))
                            .setName(Membership.getName(server))
                            .setFromVersion(server.getRegistration().getVersion())),
            group.listMembers().stream()
                .map(
                    member ->
                        UpgradeStep.newBuilder()
                            .setName(member.getAddress())
                            .setFromVersion(member.getVersion())))
        .map(UpgradeStep.Builder::build)
        .toList();
  }

  /** As {@link #listProcesses}, without dead servers and coordinators that never answered. */
  List<UpgradeStep> listRunningProcesses() {
    return listProcesses().stream()
        .filter(
            process -> {
              ServerRecord server = state.findServer(process.getServerId());
              return server == null ? !process.getFromVersion().isEmpty() : !server.getDead();
            })
        .toList();
  }

  List<String> listRunningVersions() {
    return listRunningProcesses().stream().map(UpgradeStep::getFromVersion).distinct().toList();
  }

  /**
   * Returns {@code UpgradeStatus.finalized_version}. If no record has it yet, it follows from the
   * last plan, or else from the running versions other than {@code nextTarget}.
   */
  String findFinalizedVersion(String nextTarget) {
    UpgradeStatus last = state.getUpgrade().getStatus();
    String lastTarget = findCommonTarget(last);
    if (!last.getFinalizedVersion().isEmpty()) {
      return last.getFinalizedVersion();
    }
    if (last.getRollback()) {
      return lastTarget;
    }
    if (lastTarget.isEmpty() || last.getState() == UpgradeState.UPGRADE_STATE_FINALIZED) {
      return findOnlyVersion(
          listRunningVersions().stream().filter(version -> !version.equals(nextTarget)));
    }
    return findOnlyVersion(
        last.getStepsList().stream()
            .filter(step -> step.getState() != StepState.STEP_STATE_SKIPPED)
            .map(UpgradeStep::getFromVersion)
            .filter(version -> !version.equals(lastTarget)));
  }

  /** Returns the one version that {@code versions} names; empty if it names none or several. */
  private static String findOnlyVersion(Stream<String> versions) {
    List<String> distinct = versions.filter(version -> !version.isEmpty()).distinct().toList();
    return distinct.size() == 1 ? distinct.get(0) : "";
  }
}
