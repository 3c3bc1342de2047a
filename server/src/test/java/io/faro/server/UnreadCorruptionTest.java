package io.faro.server;

import static io.faro.server.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.faro.core.placement.Member;
import io.faro.transport.Methods;
import io.faro.transport.auth.Principal;
import io.faro.transport.auth.Role;
import io.faro.transport.proto.Empty;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Server 1 gives up its copy while that of server 2 has corruption that no read has met. */
class UnreadCorruptionTest extends ClusterFixture {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDecommissionVerifiesTheLastCopy(boolean cached) throws IOException {
    cluster.startServers(2);
    pushCopies(1, 1, 2);
    if (!cached) {
      restartSecondServer();
    }
    corruptSecondCopy();

    decommissionFirstServer();

    restartSecondServer();
    assertThat(cluster.connect(2).readAttempts()).containsExactly(1L);
  }

  @Test
  void aStopWithAFailedFlushVerifiesTheLastCopy() throws IOException {
    cluster.startServers(2);
    pushCopies(1, 1, 2);
    corruptSecondCopy();
    cluster.getFiles(1).setFailing(true);

    cluster.stop(1);

    restartSecondServer();
    assertThat(cluster.connect(2).readAttempts()).containsExactly(1L);
  }

  @Test
  void aDecommissionToTwoServersLeavesAnIntactCopy() throws IOException {
    cluster.startServers(3);
    pushCopies(1, 1, 2);
    restartSecondServer();
    corruptSecondCopy();

    decommissionFirstServer();

    assertThat(cluster.connect(3).readAttempts()).containsExactly(1L);
  }

  @Test
  void aRepairFromTheCacheVerifiesTheLastCopyOnDisk() throws IOException {
    cluster.startServers(3);
    pushCopies(1, 1, 2);
    corruptSecondCopy();

    cluster.crash(1);
    coordinator.setStatus(1, Member.Status.DEAD);
    waitUntil(() -> cluster.getServer(2).getStatus().join().storage().relocatedBytes() > 0);
    cluster.crash(3);
    restartSecondServer();

    assertThat(cluster.connect(2).readAttempts()).containsExactly(1L);
  }

  private void decommissionFirstServer() {
    coordinator.setStatus(1, Member.Status.DECOMMISSIONING);
    waitUntil(() -> coordinator.isFullyReplicated(1));
    cluster.crash(1);
  }

  private void restartSecondServer() {
    cluster.stop(2);
    long incarnation = cluster.start(2).getIncarnation();
    waitUntil(() -> coordinator.getRegistration(2).getIncarnation() == incarnation);
  }

  /** Flips a bit in the middle of the block's payload. */
  private void corruptSecondCopy() throws IOException {
    cluster.connect(2, Principal.of(Role.ADMIN)).call(Methods.FLUSH, Empty.getDefaultInstance());
    try (Stream<Path> paths = Files.list(cluster.getDirectory(2))) {
      Path segment =
          paths.filter(path -> path.toString().endsWith(".segment")).findAny().orElseThrow();
      byte[] content = Files.readAllBytes(segment);
      content[TestClient.BLOCK_BYTES / 2] ^= 1;
      Files.write(segment, content);
    }
  }
}
