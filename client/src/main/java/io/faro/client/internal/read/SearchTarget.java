package io.faro.client.internal.read;

import io.faro.client.LocationHint;
import io.faro.client.ReadRequest;
import io.faro.client.ShuffleHandle;
import io.faro.client.internal.connection.CandidateList;
import io.faro.client.internal.connection.ServerLink;
import io.faro.client.internal.connection.ServerTable;
import io.faro.core.Hashing;
import io.faro.core.placement.ClusterMap;
import io.faro.core.placement.GroupPlacement;
import io.faro.core.placement.GroupPlans;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** The streams of a read that may be on the servers of one candidate list. */
final class SearchTarget {
  final GroupPlacement placement;

  /** Differs between the reads of one group. */
  long hash;

  /** The number of leading candidates that the streams' writers have used. */
  int holderCount;

  private final IntArrayList streams = new IntArrayList();

  /** The number of leading streams that are known to be complete. */
  private int completeCount;

  private SearchTarget(GroupPlacement placement) {
    this.placement = placement;
  }

  /**
   * Returns the targets of ascending {@code streams}. Each stream is in its group's level 0 target,
   * whose list contains every server, and in one target for each other level that it is hinted at.
   */
  static List<SearchTarget> listTargets(ShuffleHandle handle, ReadRequest request, int[] streams) {
    List<SearchTarget> targets = new ArrayList<>();
    Map<GroupPlacement, SearchTarget> splitTargets = new LinkedHashMap<>();
    SearchTarget[] groupsByPlan = new SearchTarget[GroupPlans.MAX_PLAN_INDEX + 1];
    for (int stream : streams) {
      int partition = request.getPartition(stream);
      int hint = request.getLocationHint(stream);
      SearchTarget group = groupsByPlan[LocationHint.getPlanIndex(hint)];
      if (group == null || partition >= group.placement.endPartition()) {
        group = new SearchTarget(handle.findPlacement(partition, hint));
        groupsByPlan[LocationHint.getPlanIndex(hint)] = group;
        targets.add(group);
      }
      group.addStream(request, stream);
      for (int level = 1; level <= GroupPlacement.MAX_SPLIT_LEVEL; level++) {
        if (LocationHint.usesSplitLevel(hint, level)) {
          GroupPlacement placement =
              group.placement.forAttempt(level, request.getAttemptId(stream));
          splitTargets.computeIfAbsent(placement, SearchTarget::new).addStream(request, stream);
        }
      }
    }
    targets.addAll(splitTargets.values());
    return targets;
  }

  /** Returns the distinct incomplete streams of {@code targets} in ascending order. */
  static int[] listIncompleteStreams(List<SearchTarget> targets, RangeTable table) {
    if (targets.size() == 1) {
      return targets.get(0).selectIncompleteStreams(table).toArray();
    }
    BitSet streams = new BitSet();
    targets.forEach(target -> target.selectIncompleteStreams(table).forEach(streams::set));
    return streams.stream().toArray();
  }

  /** Returns whether all streams are complete. All calls together check each stream once. */
  boolean isComplete(RangeTable table) {
    while (completeCount < streams.size() && table.isComplete(streams.getInt(completeCount))) {
      completeCount++;
    }
    return completeCount == streams.size();
  }

  /** Returns the number of leading candidates that a search asks before it widens. */
  int getHintedDepth() {
    return Math.max(holderCount, GroupPlacement.PRIMARY_CANDIDATE_COUNT);
  }

  List<ServerLink> listHolders(ServerTable servers) {
    CandidateList candidates = servers.getCandidates(placement);
    return IntStream.range(0, Math.min(holderCount, candidates.size()))
        .mapToObj(candidates::getLink)
        .toList();
  }

  /**
   * Returns whether a holder was removed, or may have lost blocks, after the shuffle's creation.
   */
  boolean hasLostHolder(ServerTable servers, ShuffleHandle handle) {
    ClusterMap map = servers.getClusterMap();
    long version = handle.getClusterMapVersion();
    return placement.pinnedServerIds().stream().anyMatch(id -> map.findMember(id) == null)
        || listHolders(servers).stream().anyMatch(link -> link.getMember().repairEpoch() > version)
        // The position that a removed spare had is unknown.
        || (holderCount > placement.pinnedServerIds().size()
            && map.getFormerMembers().stream().anyMatch(former -> former.mapVersion() > version));
  }

  private IntStream selectIncompleteStreams(RangeTable table) {
    return streams.intStream().filter(stream -> !table.isComplete(stream));
  }

  private void addStream(ReadRequest request, int stream) {
    if (streams.isEmpty()) {
      hash = Hashing.combine(request.getPartition(stream), request.getAttemptId(stream));
    }
    streams.add(stream);
    int depth = LocationHint.getCandidateDepth(request.getLocationHint(stream));
    holderCount = Math.max(holderCount, depth > 0 ? depth : GroupPlacement.PRIMARY_CANDIDATE_COUNT);
  }
}
