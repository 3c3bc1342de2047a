package io.faro.coordinator.upgrade;

import io.faro.coordinator.maintenance.VerificationResult;
import io.faro.coordinator.proto.Change;
import io.faro.coordinator.proto.UpgradeRecord;
import io.faro.coordinator.state.StateWriter;
import io.faro.transport.proto.StepState;
import io.faro.transport.proto.UpgradeState;
import io.faro.transport.proto.UpgradeStatus;
import io.faro.transport.proto.UpgradeStep;
import io.faro.transport.proto.UpgradeWave;
import java.util.List;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One edit of the upgrade record, by one pass of the controller. */
final class UpgradeEditor {
  private static final Logger LOG = LoggerFactory.getLogger(UpgradeEditor.class);

  private final UpgradeRecord original;
  private final UpgradeStatus.Builder status;
  private String waitingReason = "";

  UpgradeEditor(UpgradeRecord original) {
    this.original = original;
    this.status = original.getStatus().toBuilder();
  }

  UpgradeStatus.Builder getStatus() {
    return status;
  }

  long getRestartTimeoutMillis() {
    return original.getRestartTimeoutMillis();
  }

  boolean isRunning() {
    return status.getState() == UpgradeState.UPGRADE_STATE_RUNNING;
  }

  List<UpgradeStep.Builder> listServerSteps(StepState state) {
    return status.getStepsBuilderList().stream()
        .filter(step -> step.getServerId() != 0 && step.getState() == state)
        .toList();
  }

  List<UpgradeStep.Builder> listCoordinatorSteps(StepState state) {
    return status.getStepsBuilderList().stream()
        .filter(step -> step.getServerId() == 0 && step.getState() == state)
        .toList();
  }

  /** Applies {@code result} to a restarting step. A failure pauses the upgrade. */
  void applyVerificationResult(
      UpgradeStep.Builder step, VerificationResult result, boolean timedOut) {
    String subject =
        (step.getServerId() == 0 ? "coordinator '" : "server '") + step.getName() + "' ";
    if (result.outcome() == VerificationResult.Outcome.PASSED) {
      step.setState(StepState.STEP_STATE_DONE);
    } else if (result.outcome() == VerificationResult.Outcome.FAILED || timedOut) {
      String suffix =
          result.outcome() == VerificationResult.Outcome.FAILED
              ? ""
              : " after " + getRestartTimeoutMillis() / 1_000 + " s";
      step.setState(StepState.STEP_STATE_FAILED).setDetail(result.reason() + suffix);
      pauseForFailure(subject + step.getDetail());
    } else {
      setWaitingReason(subject + result.reason());
    }
  }

  /** Returns how many more waves may start before the upgrade pauses. */
  int getAllowedWaveCount() {
    if (!isRunning()) {
      return 0;
    }
    return original.getWaveLimit() == 0
        ? Integer.MAX_VALUE
        : original.getWaveLimit() - status.getWavesCount();
  }

  /** Returns the duration of the last finished wave, or 0. */
  long getLastWaveMillis() {
    return listFinishedWaveMillis(status.getWavesList()).reduce(0, (earlier, later) -> later);
  }

  /**
   * Returns the expected duration of the next waves: that of the shortest so far, or the time since
   * the last one started if that is longer.
   */
  long estimateWaveMillis(long nowEpochMillis) {
    long shortestMillis = listFinishedWaveMillis(status.getWavesList()).min().orElse(0);
    long lastStartMillis =
        status.getWavesCount() == 0
            ? status.getStartEpochMillis()
            : status.getWaves(status.getWavesCount() - 1).getStartEpochMillis();
    return Math.max(shortestMillis, nowEpochMillis - lastStartMillis);
  }

  /** Pauses the upgrade if it has run its {@code max_waves}, and returns whether it did. */
  boolean pauseAtWaveLimit() {
    boolean reached = getAllowedWaveCount() == 0;
    if (reached) {
      status
          .setState(UpgradeState.UPGRADE_STATE_PAUSED)
          .setPauseReason("reached its wave limit after wave " + status.getWavesCount());
    }
    return reached;
  }

  void pauseForFailure(String reason) {
    LOG.warn("Upgrade {} pauses: {}", status.getUpgradeId(), reason);
    if (!status.getFailed()) {
      status.setState(UpgradeState.UPGRADE_STATE_PAUSED).setFailed(true).setPauseReason(reason);
    }
  }

  String getWaitingReason() {
    return waitingReason;
  }

  /** Keeps the first reason of this pass. */
  void setWaitingReason(String reason) {
    if (waitingReason.isEmpty()) {
      waitingReason = reason;
    }
  }

  void writeIfChanged(StateWriter writer) {
    UpgradeStatus updated = status.build();
    if (!updated.equals(original.getStatus())) {
      writer.write(Change.newBuilder().setPutUpgrade(original.toBuilder().setStatus(updated)));
    }
  }

  static LongStream listFinishedWaveMillis(List<UpgradeWave> waves) {
    return waves.stream()
        .filter(wave -> wave.getEndEpochMillis() != 0)
        .mapToLong(wave -> wave.getEndEpochMillis() - wave.getStartEpochMillis());
  }
}
