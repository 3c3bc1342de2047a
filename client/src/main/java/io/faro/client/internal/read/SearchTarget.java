package io.faro.client.internal.read;

import com.google.protobuf.UnsafeByteOperations;
import io.faro.client.LocationHint;
import io.faro.client.ReadRequest;
import io.faro.client.ShuffleHandle;
import io.faro.core.ShuffleKey;
import io.faro.core.block.AttemptSet;
import io.faro.core.placement.GroupPlacement;
import io.faro.core.placement.GroupPlans;
import io.faro.transport.proto.LocateRequest;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The incomplete streams of a read that may be on the servers of one candidate list. */
final class SearchTarget {
  final GroupPlacement placement;
  final IntArrayList streams = new IntArrayList();

  /** The number of leading candidates that the streams' writers may have used. */
  int hintedDepth = GroupPlacement.PRIMARY_CANDIDATE_COUNT;

  private SearchTarget(GroupPlacement placement) {
    this.placement = placement;
  }

  /**
   * Returns the targets of the incomplete streams. Each stream is in its group's level 0 target,
   * whose list contains every server, and in one target for each other level that it is hinted at.
   */
  static List<SearchTarget> listTargets(ShuffleHandle handle, BlockTable table) {
    ReadRequest request = table.getRequest();
    List<SearchTarget> targets = new ArrayList<>();
    Map<GroupPlacement, SearchTarget> splitTargets = new LinkedHashMap<>();
    SearchTarget[] groupsByPlan = new SearchTarget[GroupPlans.MAX_PLAN_INDEX + 1];
    for (int stream = 0; stream < request.getStreamCount(); stream++) {
      if (table.isComplete(stream)) {
        continue;
      }
      int partition = request.getPartition(stream);
      int hint = request.getLocationHint(stream);
      SearchTarget group = groupsByPlan[LocationHint.getPlanIndex(hint)];
      if (group == null || partition >= group.placement.endPartition()) {
        group = new SearchTarget(handle.findPlacement(partition, hint));
        groupsByPlan[LocationHint.getPlanIndex(hint)] = group;
        targets.add(group);
      }
      group.addStream(stream, hint);
      for (int level = 1; level <= GroupPlacement.MAX_SPLIT_LEVEL; level++) {
        if (LocationHint.usesSplitLevel(hint, level)) {
          GroupPlacement placement =
              group.placement.forAttempt(level, request.getAttemptId(stream));
          splitTargets.computeIfAbsent(placement, SearchTarget::new).addStream(stream, hint);
        }
      }
    }
    targets.addAll(splitTargets.values());
    return targets;
  }

  /** Returns a request for the partitions and attempts of {@code targets}. */
  static LocateRequest.Builder newLocateRequest(
      ShuffleKey shuffle, ReadRequest request, List<SearchTarget> targets) {
    LongArrayList attemptIds = new LongArrayList();
    IntArrayList partitions = new IntArrayList();
    for (SearchTarget target : targets) {
      for (int index = 0; index < target.streams.size(); index++) {
        int stream = target.streams.getInt(index);
        attemptIds.add(request.getAttemptId(stream));
        if (index == 0 || request.getPartition(stream) != partitions.topInt()) {
          partitions.add(request.getPartition(stream));
        }
      }
    }
    LocateRequest.Builder message =
        LocateRequest.newBuilder()
            .setApplicationId(shuffle.applicationId())
            .setShuffleId(shuffle.shuffleId())
            .setAttempts(
                UnsafeByteOperations.unsafeWrap(AttemptSet.of(attemptIds.toLongArray()).encode()));
    int[] sortedPartitions = partitions.toIntArray();
    Arrays.sort(sortedPartitions);
    int rangeEnd = -1;
    for (int partition : sortedPartitions) {
      if (partition > rangeEnd) {
        message.addPartitionRanges(partition).addPartitionRanges(partition + 1);
      } else {
        message.setPartitionRanges(message.getPartitionRangesCount() - 1, partition + 1);
      }
      rangeEnd = partition + 1;
    }
    return message;
  }

  private void addStream(int stream, int hint) {
    streams.add(stream);
    hintedDepth = Math.max(hintedDepth, LocationHint.getCandidateDepth(hint));
  }
}
