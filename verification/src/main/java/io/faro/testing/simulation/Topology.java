package io.faro.testing.simulation;

import java.util.List;
import java.util.random.RandomGenerator;

/**
 * The servers that a simulated cluster starts with.
 *
 * @param racks server {@code n} declares element {@code n % racks.size()}; empty for no rack
 */
record Topology(int serverCount, List<String> racks) {
  private static final List<String> NO_RACKS = List.of("");

  private static final List<List<String>> RACK_LAYOUTS =
      List.of(
          NO_RACKS,
          NO_RACKS,
          NO_RACKS,
          List.of("a"),
          List.of("a", "b"),
          List.of("a", "b", "c"),
          List.of("a", "b", "c", "d", "e"),
          List.of("a", "b", "a", "a", "a", "a"),
          List.of("a", "b", ""));

  static Topology withoutRacks(int serverCount) {
    return new Topology(serverCount, NO_RACKS);
  }

  /**
   * Draws what the arguments leave open. One cluster in 16 has about as many servers as there are
   * upgrade domains, so that those which join it share domains and displace candidates.
   *
   * @param serverCount 0 for a random count
   * @param racks empty for a random layout
   */
  static Topology draw(RandomGenerator random, int serverCount, List<String> racks) {
    int drawnCount = random.nextInt(16) == 0 ? random.nextInt(19, 23) : random.nextInt(3, 8);
    return new Topology(
        serverCount > 0 ? serverCount : drawnCount,
        racks.isEmpty() ? RACK_LAYOUTS.get(random.nextInt(RACK_LAYOUTS.size())) : racks);
  }

  String getRack(int serverIndex) {
    return racks.get(serverIndex % racks.size());
  }
}
