package io.faro.transport;

import io.faro.transport.proto.DiskReport;
import io.faro.transport.proto.ServerLoad;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** The meaning of {@link DiskReport#getState}. */
public final class DiskReports {
  private static final Set<String> FAILED_STATES = Set.of("failed", "hung", "missing");

  private DiskReports() {}

  public static boolean hasFailed(DiskReport disk) {
    return FAILED_STATES.contains(disk.getState());
  }

  /** Returns whether {@code disk} works, and is not being drained. */
  public static boolean isInService(DiskReport disk) {
    return disk.getState().equals("healthy") || isFull(disk);
  }

  public static boolean isHung(DiskReport disk) {
    return disk.getState().equals("hung");
  }

  public static boolean isFull(DiskReport disk) {
    return disk.getState().equals("full");
  }

  /** Returns the paths of the disks of {@code load} that meet {@code condition}. */
  public static List<String> listPaths(ServerLoad load, Predicate<DiskReport> condition) {
    return load.getDisksList().stream().filter(condition).map(DiskReport::getPath).toList();
  }

  /** Returns whether a server has a full disk and no healthy one. */
  public static boolean areFull(ServerLoad load) {
    return load.getDisksList().stream().anyMatch(DiskReports::isFull)
        && load.getDisksList().stream().noneMatch(disk -> disk.getState().equals("healthy"));
  }
}
