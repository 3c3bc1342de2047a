package io.faro.client.internal.write;

import io.faro.client.internal.connection.ServerLink;
import io.faro.client.internal.write.Copy.State;
import io.faro.transport.proto.Holder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** The rules by which the copies of one slice make it saved. */
final class Copies {
  private Copies() {}

  /**
   * Returns whether the servers of a {@linkplain #isPair pair} have acknowledged while both were
   * alive. Lost copies must have been removed.
   */
  static boolean hasAcknowledgedPair(List<Copy> copies) {
    for (Copy copy : copies) {
      if (copy.state != State.ACKNOWLEDGED) {
        continue;
      }
      for (Copy other : copies) {
        if (other.state == State.ACKNOWLEDGED
            && isPair(copy, other)
            && copy.isConfirmedFor(other)
            && other.isConfirmedFor(copy)) {
          return true;
        }
      }
    }
    return false;
  }

  /** Probes the servers whose acknowledgements need a later sign of life to count. */
  static void probeUnconfirmed(List<Copy> copies) {
    for (Copy copy : copies) {
      for (Copy other : copies) {
        if (copy.state == State.ACKNOWLEDGED
            && other.state == State.ACKNOWLEDGED
            && isPair(copy, other)
            && !copy.isConfirmedFor(other)) {
          copy.link.pingUnlessSentSince(other.getEarliestConfirmationNanos());
        }
      }
    }
  }

  static List<Holder> listHolders(List<Copy> copies) {
    List<Holder> holders = new ArrayList<>(2);
    for (Copy copy : copies) {
      holders.add(copy.holder);
      if (copy.forwardedCopy != null) {
        holders.add(copy.forwardedCopy.holder);
      }
    }
    return holders;
  }

  static boolean hasSyncCopy(List<Copy> copies) {
    return copies.stream().anyMatch(copy -> copy.sync);
  }

  static boolean hasDiskAcknowledgement(List<Copy> copies) {
    return copies.stream().anyMatch(copy -> copy.sync && copy.state == State.ACKNOWLEDGED);
  }

  /** Returns how many of {@code requiredCount} copies those that match {@code filter} lack. */
  static int countMissing(List<Copy> copies, int requiredCount, Predicate<Copy> filter) {
    List<Copy> countedCopies = new ArrayList<>(2);
    for (Copy copy : copies) {
      if (filter.test(copy)) {
        if (requiredCount == 1
            || copy.forwardedCopy != null
            || countedCopies.stream().anyMatch(other -> isPair(copy, other))) {
          return 0;
        }
        countedCopies.add(copy);
      }
    }
    return countedCopies.isEmpty() ? requiredCount : 1;
  }

  /**
   * Two copies must differ in domain. They may share a rack if one is on disk: it survives the
   * rack's power loss, and its single-copy mark makes repair add a copy in another rack.
   */
  private static boolean isPair(Copy first, Copy second) {
    return areSeparated(first.link, second.link, first.sync || second.sync);
  }

  static boolean areSeparated(ServerLink first, ServerLink second, boolean allowsSameRack) {
    return allowsSameRack
        ? first.getMember().domain() != second.getMember().domain()
        : first.isIndependentOf(second);
  }
}
