package io.faro.client.internal.write;

import io.faro.client.internal.connection.ServerLink;
import io.faro.client.internal.write.Copy.State;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** The rules by which the copies of one slice make it saved. */
final class Copies {
  private Copies() {}

  /**
   * Returns whether one server has acknowledged from disk, or two independent servers from memory
   * while both were alive. Lost copies must have been removed.
   */
  static boolean isSaved(List<Copy> copies) {
    for (Copy copy : copies) {
      if (copy.state != State.ACKNOWLEDGED) {
        continue;
      }
      if (copy.sync) {
        return true;
      }
      for (Copy other : copies) {
        if (other.state == State.ACKNOWLEDGED
            && other.link.isIndependentOf(copy.link)
            && copy.isConfirmedFor(other)
            && other.isConfirmedFor(copy)) {
          return true;
        }
      }
    }
    return false;
  }

  /** Returns how many of {@code requiredCount} copies those that match {@code filter} lack. */
  static int countMissing(List<Copy> copies, int requiredCount, Predicate<Copy> filter) {
    List<ServerLink> links = new ArrayList<>(2);
    for (Copy copy : copies) {
      if (filter.test(copy)) {
        if (copy.sync
            || copy.forwardedCopy != null
            || links.stream().anyMatch(copy.link::isIndependentOf)) {
          return 0;
        }
        links.add(copy.link);
      }
    }
    return links.isEmpty() ? requiredCount : 1;
  }
}
