package io.faro.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.faro.coordinator.proto.PeerIdentity;
import io.faro.coordinator.proto.RaftMessage;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.ratis.proto.RaftProtos.RaftRpcReplyProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A vote that cannot be synced does not leave the process. */
class DurableVoteTest {
  private static final RaftPeerId PEER_ID = RaftPeerId.valueOf("peer");
  private static final RequestVoteRequestProto REQUEST =
      RequestVoteRequestProto.newBuilder()
          .setServerRequest(RaftRpcRequestProto.newBuilder().setReplyId(PEER_ID.toByteString()))
          .setCandidateTerm(1)
          .build();

  private final AtomicBoolean requestSent = new AtomicBoolean();
  private RaftRpc rpc;

  @BeforeEach
  void createRpc() {
    VoteGate gate = new VoteGate();
    gate.offerFloor(VoteGate.EMPTY_POSITION);
    rpc =
        new RaftRpc(
            PeerIdentity.newBuilder().setPeerId(PEER_ID.toString()).build(),
            gate,
            new QuorumTracker(PEER_ID),
            (address, method, request) -> {
              requestSent.set(true);
              return CompletableFuture.completedFuture(RaftMessage.getDefaultInstance());
            },
            () -> {
              throw new IOException("sync failed");
            });
    rpc.addRaftPeers(List.of(RaftMember.newPeer(PEER_ID.toString(), "peer:1")));
  }

  @Test
  void candidateRequestsNoVote() {
    assertThatThrownBy(() -> rpc.requestVote(REQUEST)).hasMessage("sync failed");
    assertThat(requestSent).isFalse();
  }

  @Test
  void followerGrantsNoVote() {
    RequestVoteReplyProto grant =
        RequestVoteReplyProto.newBuilder()
            .setServerReply(RaftRpcReplyProto.newBuilder().setSuccess(true))
            .build();
    RaftServer server =
        (RaftServer)
            Proxy.newProxyInstance(
                RaftServer.class.getClassLoader(),
                new Class<?>[] {RaftServer.class},
                (proxy, method, arguments) -> grant);
    RaftMessage message =
        RaftMessage.newBuilder().setBody(ByteString.copyFrom(REQUEST.toByteArray())).build();

    assertThatThrownBy(() -> rpc.receive(server, PeerMethods.REQUEST_VOTE, message))
        .hasMessage("sync failed");
  }
}
