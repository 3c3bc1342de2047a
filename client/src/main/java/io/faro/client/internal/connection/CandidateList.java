package io.faro.client.internal.connection;

import io.faro.core.placement.CandidateDepths;
import io.faro.core.placement.CandidateOrder;
import io.faro.core.placement.ClusterMap;
import io.faro.core.placement.GroupPlacement;
import io.faro.core.placement.Member;
import io.faro.transport.ProtoConversions;
import io.faro.transport.proto.Placement;
import java.util.ArrayList;
import java.util.List;

/** The candidates of one placement in the current cluster map. Confined to the client's loop. */
public final class CandidateList {
  private static final int MAX_LISTS_PER_SERVER = 5;

  private final ServerTable table;
  private final GroupPlacement placement;
  private final Placement message;
  private List<Member> members = List.of();
  private long mapVersion = -1;
  private int splitLevel;
  private int watchedCount;
  private long watchedCountMapVersion = -1;

  CandidateList(ServerTable table, GroupPlacement placement) {
    this.table = table;
    this.placement = placement;
    this.message = ProtoConversions.toProto(placement);
  }

  public GroupPlacement getPlacement() {
    return placement;
  }

  public Placement getMessage() {
    return message;
  }

  /** Returns the number of candidates, which is the cluster's member count. */
  public int size() {
    return table.getClusterMap().getMembers().size();
  }

  public int getPrimaryCount() {
    return Math.min(GroupPlacement.PRIMARY_CANDIDATE_COUNT, size());
  }

  /** Returns how many candidates a writer may use although the primaries have not failed. */
  public int getSpareLimit() {
    return Math.min(CandidateDepths.WRITE_SPARES, size());
  }

  /** Returns false for a dead server past the primaries: repair would not notice its later loss. */
  public boolean isEligibleSpare(int index) {
    return index < getPrimaryCount() || !getLink(index).isReportedDead();
  }

  /** Returns whether repair watches the candidate at {@code index}, whichever servers are dead. */
  public boolean isWatched(int index) {
    return index < CandidateDepths.WATCHED
        || index < CandidateDepths.countWatched(computeOrder(), member -> true);
  }

  /** Returns a number of leading candidates that includes all on which repair counts a copy. */
  public int getMaxWatchedCount() {
    if (watchedCountMapVersion != table.getClusterMap().getVersion()) {
      watchedCountMapVersion = table.getClusterMap().getVersion();
      watchedCount =
          CandidateDepths.countWatched(
              computeOrder(), member -> member.status() == Member.Status.ACTIVE);
    }
    return watchedCount;
  }

  /**
   * Returns a candidate. The full order is computed only when the pinned servers do not suffice.
   */
  public ServerLink getLink(int index) {
    ClusterMap clusterMap = table.getClusterMap();
    if (mapVersion != clusterMap.getVersion()) {
      mapVersion = clusterMap.getVersion();
      members = new ArrayList<>(GroupPlacement.PRIMARY_CANDIDATE_COUNT);
      for (int serverId : placement.pinnedServerIds()) {
        Member member = clusterMap.findMember(serverId);
        if (member != null) {
          members.add(member);
        }
      }
    }
    if (index >= members.size()) {
      members = computeOrder();
    }
    return table.getLink(members.get(index));
  }

  /** Returns the level at which this client writes the group. Call it on the level 0 list. */
  public int getSplitLevel() {
    return splitLevel;
  }

  /**
   * Raises the split level, as far as more lists still balance the load better. Returns whether it
   * rose.
   */
  public boolean raiseSplitLevel(int level) {
    int previousLevel = splitLevel;
    while (splitLevel < Math.min(level, GroupPlacement.MAX_SPLIT_LEVEL)
        && size() > GroupPlacement.PRIMARY_CANDIDATE_COUNT
        && GroupPlacement.getSlotCount(splitLevel + 1) <= MAX_LISTS_PER_SERVER * size()) {
      splitLevel++;
    }
    return splitLevel > previousLevel;
  }

  private List<Member> computeOrder() {
    return CandidateOrder.compute(table.getApplicationId(), placement, table.getClusterMap());
  }
}
