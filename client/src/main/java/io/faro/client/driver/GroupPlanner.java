package io.faro.client.driver;

import com.google.protobuf.ByteString;
import io.faro.client.ShuffleSpec;
import io.faro.core.Durability;
import io.faro.core.placement.ClusterMap;
import io.faro.core.placement.GroupPlacement;
import io.faro.core.placement.Member;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Divides a shuffle into partition groups, and pins each group's first three servers. */
final class GroupPlanner {
  private static final long TARGET_GROUP_BYTES = 8 << 20;

  /** More groups would not balance the load further, and would make pushes smaller. */
  private static final int MAX_GROUPS_PER_SERVER = 3;

  /** What one replica of this shuffle adds to a server's load, whose scale is 0 to 255. */
  private static final int REPLICA_LOAD = 32;

  private static final int MAX_SAMPLES = 16;

  private final RandomGenerator random;
  private final List<Member> members;
  private final List<Member> activeMembers;
  private final ByteString reportedLoads;
  private final Map<Integer, Integer> replicaCountsByServerId = new HashMap<>();

  private GroupPlanner(ClusterMap clusterMap, ByteString reportedLoads, RandomGenerator random) {
    this.random = random;
    this.members = clusterMap.getMembers();
    this.activeMembers =
        members.stream().filter(member -> member.status() == Member.Status.ACTIVE).toList();
    this.reportedLoads = reportedLoads;
  }

  /**
   * Returns the pinned server ids of each group.
   *
   * @param reportedLoads indexed by server id
   */
  static List<List<Integer>> planGroups(
      ShuffleSpec spec, ClusterMap clusterMap, ByteString reportedLoads, RandomGenerator random) {
    long groupCount =
        Math.min(
            Math.min(
                spec.partitionCount(),
                (long) MAX_GROUPS_PER_SERVER * clusterMap.getMembers().size()),
            1 + spec.estimatedBytes() / TARGET_GROUP_BYTES);
    GroupPlanner planner = new GroupPlanner(clusterMap, reportedLoads, random);
    List<List<Integer>> groups = new ArrayList<>();
    while (groups.size() < groupCount) {
      groups.add(planner.pinServers(spec.durability() == Durability.DISK ? 1 : 2));
    }
    return groups;
  }

  private List<Integer> pinServers(int replicaCount) {
    List<Integer> serverIds = new ArrayList<>();
    Set<Integer> usedDomains = new HashSet<>();
    while (serverIds.size() < GroupPlacement.PRIMARY_CANDIDATE_COUNT) {
      Member first = sampleMember(member -> !usedDomains.contains(member.domain()));
      if (first == null) {
        break;
      }
      Member second =
          sampleMember(member -> !usedDomains.contains(member.domain()) && !member.equals(first));
      Member selected = second != null && computeLoad(second) < computeLoad(first) ? second : first;
      if (serverIds.size() < replicaCount) {
        replicaCountsByServerId.merge(selected.serverId(), 1, Integer::sum);
      }
      serverIds.add(selected.serverId());
      usedDomains.add(selected.domain());
    }
    return serverIds;
  }

  /** Returns a random eligible member, an active one if possible, in constant expected time. */
  private @Nullable Member sampleMember(Predicate<Member> isEligible) {
    for (int count = 0; count < MAX_SAMPLES && !activeMembers.isEmpty(); count++) {
      Member member = activeMembers.get(random.nextInt(activeMembers.size()));
      if (isEligible.test(member)) {
        return member;
      }
    }
    for (List<Member> pool : List.of(activeMembers, members)) {
      List<Member> eligible = pool.stream().filter(isEligible).toList();
      if (!eligible.isEmpty()) {
        return eligible.get(random.nextInt(eligible.size()));
      }
    }
    return null;
  }

  private int computeLoad(Member member) {
    if (member.status() != Member.Status.ACTIVE) {
      return Integer.MAX_VALUE;
    }
    int serverId = member.serverId();
    int reportedLoad = serverId < reportedLoads.size() ? reportedLoads.byteAt(serverId) & 0xFF : 0;
    return reportedLoad + REPLICA_LOAD * replicaCountsByServerId.getOrDefault(serverId, 0);
  }
}
