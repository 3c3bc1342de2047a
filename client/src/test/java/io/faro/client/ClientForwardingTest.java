package io.faro.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.faro.transport.proto.PushResponse;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ClientForwardingTest extends ClientTestBase {
  @Override
  Replication getReplication() {
    return Replication.SERVER;
  }

  /** Connects to both servers, since a slice is forwarded only if both are known to be writable. */
  @BeforeEach
  void connectToServers() {
    startCluster(4);
    commitAttempt(0, 10);
    servers.forEach(server -> server.pushes.clear());
  }

  @Test
  void sendsOneCopyIfTheFirstServerForwardsIt() {
    getServer(1).pushHandler =
        request -> PushResponse.newBuilder().addForwardedSliceIndexes(0).build();
    MapCommit commit = commitAttempt(1, 10);

    assertThat(getServer(1).pushes)
        .singleElement()
        .matches(push -> push.getSlices(0).getForwardServerId() == 2);
    assertThat(getServer(2).pushes).isEmpty();
    assertThat(LocationHint.getCandidateDepth(commit.locationHint())).isEqualTo(2);
  }

  @Test
  void sendsTheSecondCopyIfTheFirstServerDoesNot() {
    commitAttempt(1, 10);

    assertThat(getServer(2).pushes)
        .singleElement()
        .matches(push -> push.getSlices(0).getForwardServerId() == 0);
  }

  @Test
  void bypassesAStalledFirstServer() {
    getServer(1).holdsAcknowledgements = true;
    commitAttempt(1, 10);
    getServer(1).crash();

    assertThat(listHolderIds()).containsExactly(2, 3);
  }
}
