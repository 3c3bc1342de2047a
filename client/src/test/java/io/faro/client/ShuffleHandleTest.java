package io.faro.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.faro.core.Address;
import io.faro.core.Durability;
import io.faro.core.Limits;
import io.faro.core.ShuffleKey;
import io.faro.core.placement.ClusterMap;
import io.faro.core.placement.GroupPlacement;
import io.faro.core.placement.Member;
import io.faro.transport.ProtoConversions;
import io.faro.transport.auth.Credential;
import io.faro.transport.auth.KeyRing;
import io.faro.transport.auth.Principal;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ShuffleHandleTest {
  private final Credential credential =
      KeyRing.generate(new SplittableRandom(1)).issue(Principal.ofApplication(42));

  @Test
  void groupsCoverThePartitionsWithoutGaps() {
    for (int partitionCount = 1; partitionCount < 40; partitionCount++) {
      for (int groupCount = 1; groupCount <= partitionCount; groupCount++) {
        ShuffleHandle handle = newHandle(partitionCount, groupCount, 3);
        int partition = 0;
        for (int groupIndex = 0; groupIndex < groupCount; groupIndex++) {
          GroupPlacement placement = handle.getPlacement(groupIndex);
          assertThat(placement.startPartition()).isEqualTo(partition);
          for (; partition < placement.endPartition(); partition++) {
            assertThat(handle.getGroupIndex(partition)).isEqualTo(groupIndex);
          }
        }
        assertThat(partition).isEqualTo(partitionCount);
      }
    }
  }

  /**
   * Uniffle 2284: a task gets its assignment in a size that does not follow the partition count.
   */
  @Test
  void roundTripsInUnderEightyKilobytesAtAThousandServers() {
    byte[] encoded = newHandle(Limits.MAX_PARTITIONS, 3000, 1000).encode();
    ShuffleHandle handle = ShuffleHandle.decode(encoded);

    assertThat(encoded.length).isLessThan(80_000);
    assertThat(handle.getKey()).isEqualTo(new ShuffleKey(42, 7));
    assertThat(handle.decodeClusterMap().getMembers()).hasSize(1000);
    assertThat(handle.decodeCredential().encode()).isEqualTo(credential.encode());
    assertThat(handle.getPlacement(2999).pinnedServerIds()).containsExactly(1, 3001);
    assertThat(handle.getPlacement(2999).durability()).isEqualTo(Durability.DISK);
    assertThat(handle.getGroupIndex(Limits.MAX_PARTITIONS - 1)).isEqualTo(2999);
  }

  @Test
  void rejectsEveryTruncation() {
    byte[] encoded = newHandle(4, 2, 3).encode();
    for (int length = 0; length < encoded.length; length++) {
      byte[] truncated = Arrays.copyOf(encoded, length);
      assertThatThrownBy(() -> ShuffleHandle.decode(truncated))
          .isInstanceOf(IllegalArgumentException.class);
    }
  }

  private ShuffleHandle newHandle(int partitionCount, int groupCount, int serverCount) {
    ClusterMap clusterMap =
        new ClusterMap(
            1,
            IntStream.rangeClosed(1, serverCount)
                .mapToObj(
                    serverId ->
                        new Member(
                            serverId,
                            new Address("faro-" + serverId + ".example.com", 9097),
                            serverId % 20,
                            Member.Status.ACTIVE,
                            0))
                .toList());
    return ShuffleHandle.create(
        new ShuffleSpec(7, partitionCount, 0, Durability.DISK),
        IntStream.range(0, groupCount).mapToObj(groupIndex -> List.of(1, groupIndex + 2)).toList(),
        credential,
        1,
        ProtoConversions.encodeClusterMap(clusterMap));
  }
}
