package io.faro.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.faro.core.Address;
import io.faro.core.Durability;
import io.faro.core.ShuffleKey;
import io.faro.core.placement.ClusterMap;
import io.faro.core.placement.GroupPlacement;
import io.faro.core.placement.Member;
import io.faro.transport.ProtoConversions;
import io.faro.transport.auth.Credential;
import io.faro.transport.auth.KeyRing;
import io.faro.transport.auth.Principal;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The golden file was written by version 0.1.0. Every later version must read it. */
class GoldenHandleTest {
  private static final List<Member> MEMBERS =
      List.of(
          new Member(1, new Address("s1", 9400), 0, Member.Status.ACTIVE, 0),
          new Member(2, new Address("s2", 9400), 1, Member.Status.MAINTENANCE, 3),
          new Member(3, new Address("s3", 9400), 2, Member.Status.DECOMMISSIONING, 4));

  private final Credential credential =
      KeyRing.decode("k1:" + "A".repeat(43)).issue(Principal.ofApplication(42));

  @Test
  void decodesFormatVersion1() throws IOException {
    ShuffleHandle handle = ShuffleHandle.decode(readGoldenFile());

    assertThat(handle.getKey()).isEqualTo(new ShuffleKey(42, 7));
    assertThat(handle.getGroupCount()).isEqualTo(2);
    assertThat(handle.getPlacement(0))
        .isEqualTo(new GroupPlacement(7, 0, 3, 0, 0, List.of(3, 1, 2), Durability.DISK));
    assertThat(handle.getPlacement(1))
        .isEqualTo(new GroupPlacement(7, 3, 5, 0, 0, List.of(2), Durability.DISK));
    assertThat(handle.getClusterMapVersion()).isEqualTo(6);
    assertThat(handle.decodeClusterMap().getMembers()).containsExactlyElementsOf(MEMBERS);
    assertThat(handle.decodeCredential().encode()).isEqualTo(credential.encode());
  }

  @Test
  void encodesFormatVersion1() throws IOException {
    ShuffleHandle handle =
        ShuffleHandle.create(
            new ShuffleSpec(7, 5, 0, Durability.DISK),
            List.of(List.of(3, 1, 2), List.of(2)),
            credential,
            6,
            ProtoConversions.encodeClusterMap(new ClusterMap(6, MEMBERS)));

    assertThat(handle.encode()).isEqualTo(readGoldenFile());
  }

  private static byte[] readGoldenFile() throws IOException {
    try (InputStream input =
        GoldenHandleTest.class.getResourceAsStream("/golden/shuffle-handle-1.bin")) {
      return input.readAllBytes();
    }
  }
}
