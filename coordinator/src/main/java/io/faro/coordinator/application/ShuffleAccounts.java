package io.faro.coordinator.application;

import io.faro.coordinator.proto.RepairedShuffle;
import io.faro.transport.proto.ShuffleUsage;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Compares what the servers store of each shuffle of one application with what its clients wrote.
 * The excess is the surplus of a repair, and does not count towards the quota.
 */
final class ShuffleAccounts {
  /** Bounds the leader's heap, and keeps the application's record near 100 KB. */
  private static final int MAX_SHUFFLES = 10_000;

  /** One server's last report of a shuffle. */
  record Holding(int shuffleId, long deletedBelowAttemptId, long storedBytes, long pushedBytes) {}

  /** How a report relates to the previous one of its server. */
  enum Continuity {
    /** This leader has no earlier sizes from the server. */
    FIRST,
    RESTARTED,
    SAME_PROCESS
  }

  private static final class Account {
    /** The sums over the holdings of running servers. */
    long storedBytes;

    long pushedBytes;

    /** The sum over the holdings of stopped or silent servers, which may be deleted already. */
    long absentBytes;

    /** All copies that clients wrote. Only a deletion lowers it. */
    long writtenBytes;

    /** A copy was lost or added, so that the stored bytes no longer show what was written. */
    boolean repaired;

    /** An earlier leader has counted the writes before each server's first report. */
    boolean inherited;

    long getSurplusBytes() {
      return Math.max(0, storedBytes - writtenBytes);
    }

    long getWrittenAbsentBytes() {
      return Math.min(absentBytes, Math.max(0, writtenBytes - storedBytes));
    }
  }

  private final Map<Integer, Account> accountsByShuffleId = new TreeMap<>();
  private final IntToLongFunction getDeletionWatermark;
  private long surplusBytes;
  private long writtenAbsentBytes;
  private boolean recordOutdated;

  /** {@code getDeletionWatermark} returns the attempt id below which a shuffle id is deleted. */
  ShuffleAccounts(List<RepairedShuffle> repairedShuffles, IntToLongFunction getDeletionWatermark) {
    this.getDeletionWatermark = getDeletionWatermark;
    for (RepairedShuffle shuffle : repairedShuffles) {
      Account account = new Account();
      account.writtenBytes = shuffle.getWrittenBytes();
      account.repaired = true;
      account.inherited = true;
      accountsByShuffleId.put(shuffle.getShuffleId(), account);
    }
  }

  long getSurplusBytes() {
    return surplusBytes;
  }

  /** Returns the undeleted bytes on stopped or silent servers, without any surplus. */
  long getWrittenAbsentBytes() {
    return writtenAbsentBytes;
  }

  /**
   * Counts one server's report of a shuffle.
   *
   * @param previous the server's earlier holding, which must have been withdrawn
   * @return null if the server stores nothing of it, or there are {@link #MAX_SHUFFLES} others
   */
  @Nullable Holding addHolding(
      ShuffleUsage usage, @Nullable Holding previous, Continuity continuity) {
    Holding holding =
        new Holding(
            usage.getShuffleId(),
            usage.getDeletedBelowAttemptId(),
            usage.getStoredBytes(),
            usage.getPushedBytes());
    Account account = accountsByShuffleId.get(holding.shuffleId);
    if (holding.storedBytes == 0 && (account == null || previous == null)) {
      return null;
    }
    if (account == null) {
      if (accountsByShuffleId.size() >= MAX_SHUFFLES) {
        return null;
      }
      account = new Account();
      accountsByShuffleId.put(holding.shuffleId, account);
    }
    boolean deleted =
        previous != null && holding.deletedBelowAttemptId > previous.deletedBelowAttemptId;
    long growthBytes = holding.storedBytes - (previous == null ? 0 : previous.storedBytes);
    if (usage.getCopiedBytes() > 0 || (growthBytes < 0 && !deleted)) {
      markRepaired(account);
    }
    if (continuity == Continuity.FIRST) {
      growthBytes = account.inherited ? 0 : holding.storedBytes - usage.getCopiedBytes();
    } else if (account.repaired) {
      long countedBytes =
          previous == null || continuity == Continuity.RESTARTED ? 0 : previous.pushedBytes;
      growthBytes = Math.max(0, holding.pushedBytes - countedBytes);
    }
    addBytes(account, holding.storedBytes, holding.pushedBytes, 0);
    setWrittenBytes(holding.shuffleId, account, deleted ? 0 : account.writtenBytes + growthBytes);
    return holding.storedBytes == 0 ? null : holding;
  }

  /** Stops counting {@code holding} as stored. It remains written. */
  void withdrawHolding(Holding holding) {
    addBytes(getAccount(holding), -holding.storedBytes, -holding.pushedBytes, 0);
  }

  /** Counts a withdrawn {@code holding} until its deletion, or {@link #withdrawAbsentHolding}. */
  void addAbsentHolding(Holding holding) {
    addBytes(getAccount(holding), 0, 0, holding.storedBytes);
    applyMissedDeletion(holding);
  }

  void withdrawAbsentHolding(Holding holding) {
    addBytes(getAccount(holding), 0, 0, -holding.storedBytes);
    removeIfEmpty(holding.shuffleId);
  }

  /** Records that repair may replace a withdrawn {@code holding}. */
  void recordLoss(Holding holding) {
    Account account = accountsByShuffleId.get(holding.shuffleId);
    if (account != null) {
      markRepaired(account);
      applyMissedDeletion(holding);
    }
  }

  /** Forgets the absent bytes of a shuffle, because the deletion may include them. */
  void recordDeletion(int shuffleId) {
    Account account = accountsByShuffleId.get(shuffleId);
    if (account != null) {
      setWrittenBytes(shuffleId, account, 0);
    }
  }

  /** Returns what a later leader cannot learn from the servers, or null if it has not changed. */
  @Nullable List<RepairedShuffle> takeChangedRecords() {
    if (!recordOutdated) {
      return null;
    }
    recordOutdated = false;
    return accountsByShuffleId.entrySet().stream()
        .filter(entry -> entry.getValue().repaired)
        .map(
            entry ->
                RepairedShuffle.newBuilder()
                    .setShuffleId(entry.getKey())
                    .setWrittenBytes(entry.getValue().writtenBytes)
                    .build())
        .toList();
  }

  private void markRepaired(Account account) {
    recordOutdated |= !account.repaired;
    account.repaired = true;
  }

  /** An account exists while one of its holdings counts. */
  private Account getAccount(Holding holding) {
    return Objects.requireNonNull(accountsByShuffleId.get(holding.shuffleId));
  }

  private void applyMissedDeletion(Holding holding) {
    if (holding.deletedBelowAttemptId < getDeletionWatermark.applyAsLong(holding.shuffleId)) {
      recordDeletion(holding.shuffleId);
    }
  }

  private void addBytes(Account account, long storedBytes, long pushedBytes, long absentBytes) {
    addToTotals(account, -1);
    account.storedBytes += storedBytes;
    account.pushedBytes += pushedBytes;
    account.absentBytes += absentBytes;
    addToTotals(account, 1);
  }

  private void addToTotals(Account account, int sign) {
    surplusBytes += sign * account.getSurplusBytes();
    writtenAbsentBytes += sign * account.getWrittenAbsentBytes();
  }

  /** Sets {@code byteCount}, or what the counted holdings prove to be written if that is more. */
  private void setWrittenBytes(int shuffleId, Account account, long byteCount) {
    long writtenBytes =
        Math.max(byteCount, account.repaired ? account.pushedBytes : account.storedBytes);
    recordOutdated |= account.repaired && writtenBytes != account.writtenBytes;
    addToTotals(account, -1);
    account.writtenBytes = writtenBytes;
    addToTotals(account, 1);
    removeIfEmpty(shuffleId);
  }

  private void removeIfEmpty(int shuffleId) {
    Account account = Objects.requireNonNull(accountsByShuffleId.get(shuffleId));
    if (account.storedBytes == 0 && account.absentBytes == 0 && account.writtenBytes == 0) {
      recordOutdated |= account.repaired;
      accountsByShuffleId.remove(shuffleId);
    }
  }
}
