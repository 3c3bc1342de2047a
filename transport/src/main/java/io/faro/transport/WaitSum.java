package io.faro.transport;

import io.faro.transport.proto.WaitEntry;
import io.faro.transport.proto.WaitTimes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A running sum of {@link WaitTimes}, of bounded size. Not thread-safe. */
public final class WaitSum {
  /** The number of shuffles, and of servers, that a sum names. */
  public static final int MAX_ENTRIES = 32;

  private final WaitTimes.Builder totals = WaitTimes.newBuilder();
  private final Map<Integer, Long> millisByShuffleId = new HashMap<>();
  private final Map<Integer, Long> millisByServerId = new HashMap<>();

  public void add(WaitTimes added) {
    totals
        .setFlowControlMillis(totals.getFlowControlMillis() + added.getFlowControlMillis())
        .setWriteRedirectMillis(totals.getWriteRedirectMillis() + added.getWriteRedirectMillis())
        .setReadUnavailableMillis(
            totals.getReadUnavailableMillis() + added.getReadUnavailableMillis())
        .setFetchMillis(totals.getFetchMillis() + added.getFetchMillis())
        .setPushMillis(totals.getPushMillis() + added.getPushMillis());
    addEntries(millisByShuffleId, added.getMillisByShuffleIdList());
    addEntries(millisByServerId, added.getMillisByServerIdList());
    if (added.hasMinRemainingReadMillis()
        && (!totals.hasMinRemainingReadMillis()
            || added.getMinRemainingReadMillis() < totals.getMinRemainingReadMillis())) {
      totals.setMinRemainingReadMillis(added.getMinRemainingReadMillis());
    }
  }

  public WaitTimes.Builder toWaitTimes() {
    return totals
        .clone()
        .addAllMillisByShuffleId(toEntries(millisByShuffleId))
        .addAllMillisByServerId(toEntries(millisByServerId));
  }

  public static List<WaitEntry> toEntries(Map<Integer, Long> millisById) {
    List<WaitEntry> entries = new ArrayList<>(millisById.size());
    for (Map.Entry<Integer, Long> entry : millisById.entrySet()) {
      entries.add(WaitEntry.newBuilder().setId(entry.getKey()).setMillis(entry.getValue()).build());
    }
    return entries;
  }

  /**
   * Adds {@code amount} to the entry of {@code id}. A new entry of a full map replaces the smallest
   * one, even a larger one, so that a series of short waits can accumulate.
   */
  public static void addEntry(Map<Integer, Long> amountsById, int id, long amount) {
    if (amountsById.size() >= MAX_ENTRIES && !amountsById.containsKey(id)) {
      amountsById.remove(
          Collections.min(amountsById.entrySet(), Map.Entry.comparingByValue()).getKey());
    }
    amountsById.merge(id, amount, Long::sum);
  }

  private static void addEntries(Map<Integer, Long> millisById, List<WaitEntry> entries) {
    for (WaitEntry entry : entries) {
      addEntry(millisById, entry.getId(), entry.getMillis());
    }
  }
}
