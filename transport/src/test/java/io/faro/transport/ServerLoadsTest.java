package io.faro.transport;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.Map;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class ServerLoadsTest {
  @Test
  void everyLoadSurvivesTheEncoding() {
    SplittableRandom random = new SplittableRandom(1);
    SortedMap<Integer, Integer> loadsById = new TreeMap<>(Map.of(1, 7, 3, 254));
    for (int count = 0; count < 50; count++) {
      loadsById.put(random.nextInt(100_000_000, 1_000_000_000), random.nextInt(1, 256));
      ServerLoads encoded = ServerLoads.encode(loadsById, 4);
      // A parsed field may be a view of a larger buffer.
      ByteString view = ByteString.copyFromUtf8("x").concat(encoded.sparse()).substring(1);
      ServerLoads loads = new ServerLoads(encoded.dense(), view);

      loadsById.forEach((serverId, load) -> assertThat(loads.getLoad(serverId)).isEqualTo(load));
      assertThat(loads.getLoad(2)).isEqualTo(ServerLoads.NOT_SERVING);
      assertThat(loads.getLoad(5)).isZero();
    }
  }

  /** Drivers of 0.2.1 read only that field. */
  @Test
  void denseLoadsShowWhetherAnyServerServes() {
    assertThat(encodeSparse(255, 255).hasServingServer()).isFalse();
    assertThat(encodeSparse(254, 255).dense().toByteArray()).containsExactly(254);
    assertThat(encodeSparse(254, 255).hasServingServer()).isTrue();
  }

  private static ServerLoads encodeSparse(int firstLoad, int secondLoad) {
    return ServerLoads.encode(new TreeMap<>(Map.of(500, firstLoad, 600, secondLoad)), 1);
  }
}
