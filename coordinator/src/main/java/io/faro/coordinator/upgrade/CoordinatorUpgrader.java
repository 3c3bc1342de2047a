package io.faro.coordinator.upgrade;

import io.faro.coordinator.maintenance.VerificationResult;
import io.faro.coordinator.membership.GroupAdministration;
import io.faro.coordinator.state.CoordinatorGroup;
import io.faro.coordinator.state.LeaderClock;
import io.faro.coordinator.state.StateWriter;
import io.faro.transport.proto.CoordinatorState;
import io.faro.transport.proto.CoordinatorStatus;
import io.faro.transport.proto.StepState;
import io.faro.transport.proto.UpgradeStep;
import io.faro.transport.proto.UpgradeStepOrBuilder;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Restarts the coordinators of an upgrade, one at a time and followers first. */
final class CoordinatorUpgrader {
  private final LeaderClock clock;
  private final StateWriter writer;
  private final CoordinatorGroup group;

  /** 0 if an earlier leader started the restart: its timeout starts with this leader. */
  private long restartStartMillis;

  CoordinatorUpgrader(LeaderClock clock, StateWriter writer, CoordinatorGroup group) {
    this.clock = clock;
    this.writer = writer;
    this.group = group;
  }

  /** Checks the restarting coordinator, and returns whether there still is one. */
  boolean verifyRestart(UpgradeEditor editor) {
    for (UpgradeStep.Builder step : editor.listCoordinatorSteps(StepState.STEP_STATE_RESTARTING)) {
      CoordinatorStatus member = findMember(group.listMembers(), step);
      if (member == null) {
        step.setState(StepState.STEP_STATE_SKIPPED).setDetail("it was removed");
      } else {
        editor.applyVerificationResult(
            step,
            verifyMember(step, member),
            clock.getMillis() - restartStartMillis > editor.getRestartTimeoutMillis());
      }
    }
    return !editor.listCoordinatorSteps(StepState.STEP_STATE_RESTARTING).isEmpty();
  }

  /** Starts the next restart if it is safe. Returns false if no coordinator needs one. */
  boolean startNextRestart(UpgradeEditor editor) {
    List<CoordinatorStatus> members = group.listMembers();
    UpgradeStep.Builder nextStep = null;
    CoordinatorStatus nextMember = null;
    for (UpgradeStep.Builder step : editor.listCoordinatorSteps(StepState.STEP_STATE_PENDING)) {
      CoordinatorStatus member = findMember(members, step);
      if (member == null || step.getTargetVersion().isEmpty()) {
        step.setState(StepState.STEP_STATE_SKIPPED)
            .setDetail("it was removed, or its previous version is unknown");
      } else if (GroupAdministration.isHealthy(member)
          && member.getVersion().equals(step.getTargetVersion())) {
        step.setState(StepState.STEP_STATE_DONE);
      } else if (nextMember == null
          || nextMember.getState() == CoordinatorState.COORDINATOR_STATE_LEADER) {
        nextStep = step;
        nextMember = member;
      }
    }
    if (nextStep == null || nextMember == null) {
      return false;
    }
    if (!editor.pauseAtWaveLimit()) {
      startRestart(editor, nextStep, nextMember, members);
    }
    return true;
  }

  /** Returns why no coordinator may restart now. */
  static Optional<String> findUnreadyMember(List<CoordinatorStatus> members) {
    return members.stream()
        .filter(member -> !GroupAdministration.isHealthy(member))
        .findFirst()
        .map(
            member ->
                "coordinator '" + member.getAddress() + "' is not ready: " + member.getDetail());
  }

  private void startRestart(
      UpgradeEditor editor,
      UpgradeStep.Builder step,
      CoordinatorStatus member,
      List<CoordinatorStatus> members) {
    Optional<String> unreadyMember = findUnreadyMember(members);
    Optional<CoordinatorStatus> follower = GroupAdministration.findFollower(members);
    if (unreadyMember.isPresent()) {
      editor.setWaitingReason(unreadyMember.get());
    } else if (member.getState() == CoordinatorState.COORDINATOR_STATE_LEADER
        && follower.isPresent()) {
      editor.setWaitingReason("the leadership moves to '" + follower.get().getAddress() + "'");
      writer.runAfterCommit(() -> group.requestLeadershipTransfer(follower.get().getAddress()));
    } else {
      step.setState(StepState.STEP_STATE_RESTARTING).setDrainedIncarnation(member.getIncarnation());
      restartStartMillis = clock.getMillis();
    }
  }

  private VerificationResult verifyMember(UpgradeStepOrBuilder step, CoordinatorStatus member) {
    if (member.getIncarnation() == step.getDrainedIncarnation()) {
      String targetVersion = step.getTargetVersion();
      writer.runAfterCommit(
          () -> group.requestRestart(member.getAddress(), member.getIncarnation(), targetVersion));
      return VerificationResult.ofPending("has not exited");
    }
    return GroupAdministration.isHealthy(member)
        ? VerificationResult.checkVersion(member.getVersion(), step.getTargetVersion())
        : VerificationResult.ofPending("has not returned");
  }

  private static @Nullable CoordinatorStatus findMember(
      List<CoordinatorStatus> members, UpgradeStepOrBuilder step) {
    return GroupAdministration.findMember(members, step.getName()).orElse(null);
  }
}
