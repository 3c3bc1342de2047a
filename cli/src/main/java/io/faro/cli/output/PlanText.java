package io.faro.cli.output;

import io.faro.transport.Display;
import io.faro.transport.proto.PlannedWave;
import io.faro.transport.proto.UpgradePlan;
import java.util.ArrayList;
import java.util.List;

/** The output of {@code faro upgrade start --dry-run}. */
public final class PlanText {
  private PlanText() {}

  /** Returns whether the upgrade would be refused, or one of its restarts would wait. */
  public static boolean isBlocked(UpgradePlan plan) {
    return !plan.getRefusal().isEmpty()
        || !plan.getCoordinatorBlockingReason().isEmpty()
        || plan.getWavesList().stream().anyMatch(wave -> !wave.getBlockingReason().isEmpty());
  }

  public static String formatPlan(UpgradePlan plan) {
    Table table = new Table("WAVE", "DOMAIN", "PROCESSES", "WOULD WAIT BECAUSE");
    for (int index = 0; index < plan.getWavesCount(); index++) {
      PlannedWave wave = plan.getWaves(index);
      table.addRow(
          index + 1,
          wave.getDomain(),
          String.join(",", wave.getServerNamesList()),
          wave.getBlockingReason());
    }
    if (plan.getCoordinatorAddressesCount() > 0) {
      table.addRow(
          "coordinators",
          "",
          String.join(",", plan.getCoordinatorAddressesList()),
          plan.getCoordinatorBlockingReason());
    }
    List<String> lines = new ArrayList<>(List.of(table.toString()));
    if (plan.getSkippedServerNamesCount() > 0) {
      lines.add(
          "Skipped as dead or decommissioning: "
              + Table.escapeText(String.join(", ", plan.getSkippedServerNamesList())));
    }
    lines.add(
        "Estimated duration, without waits: " + Display.formatEstimate(plan.getEstimatedMillis()));
    if (!plan.getRefusal().isEmpty()) {
      lines.add("The upgrade would be refused: " + Table.escapeText(plan.getRefusal()));
    } else {
      lines.add(
          isBlocked(plan)
              ? "The upgrade would wait."
              : "Every check has passed. Nothing was changed.");
    }
    return String.join("\n", lines);
  }
}
