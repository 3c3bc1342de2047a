package io.faro.client.internal.driver;

import io.faro.core.Hashing;
import io.faro.core.placement.ClusterMap;
import io.faro.core.placement.GroupPlans;
import io.faro.core.placement.Member;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * The servers on which an application places its shuffles. A shuffle of {@code n} groups uses the
 * first {@code n + computeSize()} servers of {@code order}, so a large one still uses all. Only the
 * pinned servers follow it: spares, repair and the proof of a loss use the whole candidate order.
 * See journal/server-subsets.md.
 *
 * @param order all members
 * @param diskBytesPerSecond of a typical server; 0 if unknown
 */
record ServerSubset(List<Member> order, long storedBytes, long diskBytesPerSecond) {
  /** The subset has one more server for each amount that a server's disks write in this time. */
  private static final double SECONDS_PER_SERVER = 4;

  /** Returns the number of servers among which the first group of a shuffle selects. */
  int computeSize() {
    if (diskBytesPerSecond == 0) {
      return order.size();
    }
    double addedCount = storedBytes / (SECONDS_PER_SERVER * diskBytesPerSecond);
    return (int) Math.min(order.size(), GroupPlans.MIN_SPREAD + addedCount);
  }

  /**
   * Returns the members in the application's own order. Every prefix has the same share of each
   * domain, within one server, and every server is equally likely to be in it. A change of one
   * member changes a prefix only in that member's domain and at its end.
   */
  static List<Member> computeOrder(long applicationId, ClusterMap clusterMap) {
    record Entry(Member member, double position) {}
    Map<Integer, List<Member>> membersByDomain =
        clusterMap.getMembers().stream()
            .sorted(
                Comparator.comparingLong(
                    member -> Hashing.combine(applicationId, member.serverId())))
            .collect(Collectors.groupingBy(Member::domain));
    List<Entry> entries = new ArrayList<>();
    membersByDomain.forEach(
        (domain, members) -> {
          double offset = (Hashing.combine(~applicationId, domain) >>> 11) * 0x1p-53;
          for (int index = 0; index < members.size(); index++) {
            entries.add(new Entry(members.get(index), (index + offset) / members.size()));
          }
        });
    entries.sort(Comparator.comparingDouble(Entry::position));
    return entries.stream().map(Entry::member).toList();
  }
}
