package io.faro.transport.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.hamcrest.Matchers.equalTo;

import com.google.protobuf.ByteString;
import io.faro.core.Address;
import io.faro.core.runtime.SystemPlatform;
import io.faro.transport.Methods;
import io.faro.transport.auth.Credential;
import io.faro.transport.auth.KeyRing;
import io.faro.transport.auth.Principal;
import io.faro.transport.auth.Role;
import io.faro.transport.net.NettyNetwork;
import io.faro.transport.net.Tls;
import io.faro.transport.proto.Challenge;
import io.faro.transport.proto.ClusterMapRequest;
import io.faro.transport.proto.ClusterMapResponse;
import io.faro.transport.proto.FetchRequest;
import io.faro.transport.proto.Hello;
import io.faro.transport.proto.LocateRequest;
import io.faro.transport.proto.PushRequest;
import io.faro.transport.proto.PushSlice;
import io.netty.buffer.ByteBufUtil;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What an authenticated peer can make a listener hold or accept. */
@Timeout(120)
class SessionLimitTest {
  private static final int MEBIBYTE = 1 << 20;
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private final SystemPlatform platform = new SystemPlatform();
  private final NettyNetwork network = new NettyNetwork(2, Tls.DISABLED);
  private final KeyRing keyRing = KeyRing.generate(new Random(1));
  private final AtomicInteger heldCallCount = new AtomicInteger();
  private final AtomicInteger refusedCallCount = new AtomicInteger();
  private final List<Socket> sockets = new ArrayList<>();
  private RpcServer server;
  private Address address;

  @BeforeEach
  void startServer() throws IOException {
    ClusterMapResponse response =
        ClusterMapResponse.newBuilder().setMemberList(newBytes(MEBIBYTE)).build();
    RpcService service =
        new RpcService()
            .handle(Methods.LOCATE, call -> heldCallCount.incrementAndGet())
            .handle(
                Methods.FETCH,
                call -> {
                  call.fail(new IllegalArgumentException("refused"));
                  refusedCallCount.incrementAndGet();
                })
            .handle(Methods.GET_CLUSTER_MAP, call -> call.respond(response));
    server = new RpcServer(platform, network, () -> keyRing, service, 16 * MEBIBYTE);
    address = server.listen(new Address("127.0.0.1", 0));
  }

  @AfterEach
  void stopServer() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
    network.close();
    platform.close();
  }

  @Test
  void boundsTheUnansweredRequestsOfAnApplication() {
    RpcConnection connection = connect(7).join();
    LocateRequest request = LocateRequest.newBuilder().setAttempts(newBytes(MEBIBYTE)).build();

    for (int count = 0; count < 20; count++) {
      connection.call(Methods.LOCATE, request, TIMEOUT);
    }

    await().atMost(TIMEOUT).until(() -> !connection.isOpen() || heldCallCount.get() == 20);
    assertThat(heldCallCount).hasValue(7);
    assertServes(7);
  }

  @Test
  void anApplicationOverItsLimitDoesNotCloseASharedConnection() {
    RpcConnection connection = connect(7).join();
    Credential greedy = keyRing.issue(Principal.ofApplication(8));
    LocateRequest request = LocateRequest.newBuilder().setAttempts(newBytes(MEBIBYTE)).build();
    CompletableFuture<?> lastCall = CompletableFuture.completedFuture(null);
    for (int count = 0; count < 20; count++) {
      lastCall = connection.call(greedy, Methods.LOCATE, request, TIMEOUT);
    }

    assertThatThrownBy(lastCall::join).hasMessageContaining("exceed its share of the heap");
    assertThat(heldCallCount).hasValue(7);
    ClusterMapRequest mapRequest = ClusterMapRequest.getDefaultInstance();
    assertThat(connection.call(Methods.GET_CLUSTER_MAP, mapRequest, TIMEOUT).join().getMemberList())
        .hasSize(MEBIBYTE);
  }

  @Test
  void boundsTheUnreadRefusalsOfASharedConnection() throws IOException {
    Socket socket = openSocket(7);
    byte[] mapRequest =
        encode(new Frame(Frame.REQUEST, Methods.GET_CLUSTER_MAP.id(), 1, new byte[0], 0));
    // These responses fill the socket buffers.
    for (int count = 0; count < 6; count++) {
      sendUnlessClosed(socket, mapRequest, mapRequest.length);
    }
    byte[] invalidSelection = encode(Frame.of(Frame.HANDSHAKE, 0, 0, Hello.getDefaultInstance()));
    sendUnlessClosed(socket, invalidSelection, invalidSelection.length);

    for (int count = 0; count < 100_000 && server.getSessionCount() > 0; count++) {
      sendUnlessClosed(socket, mapRequest, mapRequest.length);
    }

    await().atMost(TIMEOUT).until(() -> server.getMemory().getRefusalCount() > 0);
    await().atMost(TIMEOUT).until(() -> server.getSessionCount() == 0);
    assertServes(7);
  }

  @Test
  void chargesARequestForItsParsedFields() throws IOException {
    PushRequest.Builder request = PushRequest.newBuilder();
    for (int count = 0; count < 200_000; count++) {
      request.addSlices(PushSlice.getDefaultInstance());
    }
    byte[] bytes = encode(Frame.of(Frame.REQUEST, Methods.PUSH.id(), 1, request.build()));

    sendUnlessClosed(openSocket(7), bytes, bytes.length);

    await().atMost(TIMEOUT).until(() -> server.getMemory().getRefusalCount() > 0);
  }

  @Test
  void boundsThePartialHeadersOfAllConnectionsOfAnApplication() throws IOException {
    byte[] request =
        encode(new Frame(Frame.REQUEST, Methods.LOCATE.id(), 1, new byte[3 * MEBIBYTE], 0));

    for (int count = 0; count < 6; count++) {
      sendUnlessClosed(openSocket(7), request, request.length - 1);
    }

    await().atMost(TIMEOUT).until(() -> server.getSessionCount() <= 2);
    assertThat(server.getMemory().getRefusalCount()).isPositive();
    assertServes(8);
  }

  @Test
  void boundsTheUnreadResponses() throws IOException {
    byte[] request =
        encode(new Frame(Frame.REQUEST, Methods.GET_CLUSTER_MAP.id(), 1, new byte[0], 0));
    Socket socket = openSocket(7);

    for (int count = 0; count < 100; count++) {
      sendUnlessClosed(socket, request, request.length);
    }

    await().atMost(TIMEOUT).until(() -> server.getSessionCount() == 0);
    assertThat(server.getMemory().getRefusalCount()).isPositive();
    assertServes(7);
  }

  @Test
  void releasesARefusedRequestWhileItsErrorIsUnsent() throws IOException {
    Socket socket = openSocket(7);
    // These responses fill the socket buffers.
    for (int id = 0; id < 6; id++) {
      socket
          .getOutputStream()
          .write(
              encode(new Frame(Frame.REQUEST, Methods.GET_CLUSTER_MAP.id(), id, new byte[0], 0)));
    }
    FetchRequest request = FetchRequest.newBuilder().setBlockIndex(newBytes(MEBIBYTE / 4)).build();

    for (int count = 1; count <= 40; count++) {
      socket
          .getOutputStream()
          .write(encode(Frame.of(Frame.REQUEST, Methods.FETCH.id(), 10 + count, request)));
      await()
          .atMost(TIMEOUT)
          .pollInterval(Duration.ofMillis(1))
          .untilAtomic(refusedCallCount, equalTo(count));
    }

    assertThat(server.getMemory().getRefusalCount()).isZero();
  }

  @Test
  void refusesAHandshakeThatNamesAnotherListener() {
    RpcClient peer =
        new RpcClient(platform, network, () -> keyRing.issue(Principal.of(Role.CLUSTER)), true);
    assertThatThrownBy(() -> peer.connect(address, Notification.Listener.NONE).join())
        .hasMessageContaining("not a coordinator");

    server.setPeerAddress(new Address("other", 1));
    assertThatThrownBy(() -> peer.connect(address, Notification.Listener.NONE).join())
        .hasMessageContaining("its advertised-address is other:1");

    server.setPeerAddress(address);
    assertThat(peer.connect(address, Notification.Listener.NONE).join().isOpen()).isTrue();
  }

  @Test
  void reportsACredentialSupplierThatThrows() {
    RpcClient client =
        new RpcClient(
            platform,
            network,
            () -> {
              throw new IllegalStateException("no file");
            });

    assertThat(client.connect(address, Notification.Listener.NONE)).isCompletedExceptionally();
  }

  /** More bytes than the limit pass, so answered requests must have released their memory. */
  private void assertServes(long applicationId) {
    RpcConnection connection = connect(applicationId).join();
    ClusterMapRequest request =
        ClusterMapRequest.newBuilder().setClusterId("x".repeat(MEBIBYTE)).build();
    for (int count = 0; count < 20; count++) {
      assertThat(connection.call(Methods.GET_CLUSTER_MAP, request, TIMEOUT).join().getMemberList())
          .hasSize(MEBIBYTE);
    }
  }

  private CompletableFuture<RpcConnection> connect(long applicationId) {
    return new RpcClient(
            platform, network, () -> keyRing.issue(Principal.ofApplication(applicationId)))
        .connect(address, Notification.Listener.NONE);
  }

  /** Returns an authenticated connection that reads no further frame. */
  private Socket openSocket(long applicationId) throws IOException {
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), address.port());
    sockets.add(socket);
    Credential credential = keyRing.issue(Principal.ofApplication(applicationId));
    byte[] challenge = Challenge.parseFrom(readHeader(socket)).getNonce().toByteArray();
    Hello hello =
        Hello.newBuilder()
            .setRole(Role.APPLICATION.name())
            .setApplicationId(applicationId)
            .setKeyId(credential.getKeyId())
            .setProof(
                ByteString.copyFrom(credential.sign(FramedConnection.HELLO_PURPOSE, challenge)))
            .build();
    socket.getOutputStream().write(encode(Frame.of(Frame.HANDSHAKE, 0, 0, hello)));
    readHeader(socket);
    return socket;
  }

  private static byte[] readHeader(Socket socket) throws IOException {
    ByteBuffer prefix = ByteBuffer.wrap(socket.getInputStream().readNBytes(Frame.PREFIX_BYTES));
    return socket.getInputStream().readNBytes(prefix.getInt(10));
  }

  private static void sendUnlessClosed(Socket socket, byte[] bytes, int length) {
    try {
      socket.getOutputStream().write(bytes, 0, length);
    } catch (IOException e) {
      // The listener has closed the connection.
    }
  }

  private static byte[] encode(Frame frame) {
    return ByteBufUtil.getBytes(frame.encode());
  }

  private static ByteString newBytes(int byteCount) {
    return ByteString.copyFrom(new byte[byteCount]);
  }
}
