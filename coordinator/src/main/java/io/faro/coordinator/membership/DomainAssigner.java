package io.faro.coordinator.membership;

import io.faro.coordinator.proto.ServerRecord;
import io.faro.core.placement.Waves;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Chooses the upgrade domain of a new server. */
final class DomainAssigner {
  static final int DOMAIN_COUNT = 20;
  private static final int WAVE_SIZE = Waves.DEFAULT_WAVE_SIZE;

  /**
   * Successive domains that get a further wave are this far apart. A block's copies are in distant
   * domains, so a run of adjacent large domains would overload the small ones opposite.
   */
  private static final int GROWTH_STRIDE = 11;

  private DomainAssigner() {}

  /**
   * Returns a domain whose last wave has room, if there is one, so that the fleet needs the fewest
   * waves. Among those it prefers the one with the most servers of {@code rack}, because that
   * leaves the most pairs of servers that differ in both, and then the smallest. While the smallest
   * has less than one wave, no domain exceeds it by over a quarter of the mean size, and an empty
   * one is filled first.
   */
  static int chooseDomain(Collection<ServerRecord> servers, String rack) {
    int[] sizes = new int[DOMAIN_COUNT];
    int[] sameRackCounts = new int[DOMAIN_COUNT];
    for (ServerRecord server : servers) {
      int domain = server.getMember().getDomain();
      sizes[domain]++;
      if (!rack.isEmpty() && rack.equals(server.getRegistration().getRack())) {
        sameRackCounts[domain]++;
      }
    }
    int minSize = Arrays.stream(sizes).min().orElseThrow();
    int maxExcess = minSize == 0 ? 0 : servers.size() / DOMAIN_COUNT / 4;
    IntPredicate hasRoom =
        minSize < WAVE_SIZE
            ? domain -> sizes[domain] < WAVE_SIZE && sizes[domain] <= minSize + maxExcess
            : domain -> sizes[domain] % WAVE_SIZE != 0;
    return IntStream.range(0, DOMAIN_COUNT)
        .filter(hasRoom)
        .boxed()
        .min(
            Comparator.<Integer>comparingInt(domain -> -sameRackCounts[domain])
                .thenComparingInt(domain -> sizes[domain]))
        .orElseGet(() -> chooseGrowingDomain(sizes, minSize));
  }

  private static int chooseGrowingDomain(int[] sizes, int minSize) {
    return IntStream.range(0, DOMAIN_COUNT)
        .map(index -> index * GROWTH_STRIDE % DOMAIN_COUNT)
        .filter(domain -> sizes[domain] == minSize)
        .findFirst()
        .orElseThrow();
  }
}
