package io.faro.transport.rpc;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import io.faro.core.Address;
import io.faro.core.Limits;
import io.faro.core.runtime.SystemPlatform;
import io.faro.transport.CoordinatorClient;
import io.faro.transport.Methods;
import io.faro.transport.auth.Credential;
import io.faro.transport.auth.KeyRing;
import io.faro.transport.auth.Principal;
import io.faro.transport.auth.Role;
import io.faro.transport.net.NettyNetwork;
import io.faro.transport.net.Tls;
import io.faro.transport.proto.CreditRequest;
import io.faro.transport.proto.CreditResponse;
import io.faro.transport.proto.Empty;
import io.faro.transport.proto.ErrorCode;
import io.faro.transport.proto.PhaseNotice;
import io.faro.transport.proto.PushRequest;
import io.faro.transport.proto.PushResponse;
import io.faro.transport.proto.RpcError;
import io.faro.transport.proto.ServerPhase;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class RpcTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final Address ANY_PORT = new Address("127.0.0.1", 0);
  private static final Principal APPLICATION = Principal.ofApplication(7);

  private final SystemPlatform platform = new SystemPlatform();
  private final NettyNetwork network = new NettyNetwork(2, Tls.DISABLED);
  private final AtomicReference<KeyRing> keyRing =
      new AtomicReference<>(KeyRing.generate(new Random(1)));
  private final BlockingQueue<Call<CreditRequest, CreditResponse>> heldCalls =
      new LinkedBlockingQueue<>();
  private RpcServer server;
  private Address address;

  @BeforeEach
  void startServer() throws IOException {
    RpcService service =
        new RpcService()
            .handleWithPayload(Methods.PUSH, RpcTest::admitEcho)
            .handle(Methods.ACQUIRE_CREDIT, heldCalls::add)
            .handle(Methods.GET_PHASE, call -> call.respond(PhaseNotice.getDefaultInstance()));
    server = new RpcServer(platform, network, keyRing::get, service);
    server.setIdentity(5, 99);
    address = server.listen(ANY_PORT);
  }

  @AfterEach
  void stopServer() {
    network.close();
    platform.close();
  }

  @Test
  void carriesPayloadsOfEverySizeInBothDirections() {
    RpcConnection connection = connect(keyRing.get().issue(APPLICATION)).join();
    assertThat(connection.getServerId()).isEqualTo(5);
    assertThat(connection.getIncarnation()).isEqualTo(99);
    for (int length : new int[] {0, 1, 16 << 10, 65_537, 1 << 20, Limits.MAX_PUSH_BYTES, 65_536}) {
      byte[] bytes = new byte[length];
      new Random(length).nextBytes(bytes);
      ByteBuf echo = push(connection, 7, bytes).join().payload();
      assertThat(ByteBufUtil.getBytes(echo)).isEqualTo(bytes);
      echo.release();
    }
  }

  @Test
  void discardsARefusedPayloadAndKeepsTheConnection() {
    RpcConnection connection = connect(keyRing.get().issue(APPLICATION)).join();
    assertFails(push(connection, 8, new byte[1 << 20]), ErrorCode.ERROR_CODE_PERMISSION_DENIED);
    assertThat(push(connection, 7, new byte[3]).join().payload().readableBytes()).isEqualTo(3);
  }

  @Test
  void eachCallOnASharedConnectionHasOnlyTheAccessOfItsCaller() {
    Credential first = keyRing.get().issue(APPLICATION);
    Credential second = keyRing.get().issue(Principal.ofApplication(8));
    RpcConnection connection = connect(first).join();
    for (int round = 0; round < 2; round++) {
      pushAs(second, connection, 8).join().payload().release();
      assertFails(pushAs(second, connection, 7), ErrorCode.ERROR_CODE_PERMISSION_DENIED);
      assertFails(pushAs(first, connection, 8), ErrorCode.ERROR_CODE_PERMISSION_DENIED);
      pushAs(first, connection, 7).join().payload().release();
    }
  }

  /** Application 8 has a session, and 9 has none. */
  @ParameterizedTest
  @ValueSource(longs = {8, 9})
  void refusesAForgedCallerAndKeepsTheConnection(long applicationId) {
    Credential first = keyRing.get().issue(APPLICATION);
    RpcConnection connection = connect(first).join();
    pushAs(keyRing.get().issue(Principal.ofApplication(8)), connection, 8)
        .join()
        .payload()
        .release();
    Credential forged = Credential.decode(first.encode().replace(".7.", "." + applicationId + "."));
    Credential node = keyRing.get().issue(Principal.of(Role.CLUSTER));

    assertFails(pushAs(forged, connection, applicationId), ErrorCode.ERROR_CODE_UNAUTHENTICATED);
    assertFails(pushAs(node, connection, applicationId), ErrorCode.ERROR_CODE_UNAUTHENTICATED);

    pushAs(first, connection, 7).join().payload().release();
  }

  @Test
  void onlyAnApplicationCanShareItsConnection() {
    RpcConnection admin = connect(keyRing.get().issue(Principal.of(Role.ADMIN))).join();

    assertFails(
        pushAs(keyRing.get().issue(APPLICATION), admin, 7), ErrorCode.ERROR_CODE_CONNECTION_FAILED);
  }

  private static CompletableFuture<Reply<PushResponse>> pushAs(
      Credential caller, RpcConnection connection, long applicationId) {
    PushRequest request = PushRequest.newBuilder().setApplicationId(applicationId).build();
    return connection.call(
        caller, Methods.PUSH, request, Unpooled.wrappedBuffer(new byte[3]), TIMEOUT);
  }

  @Test
  void refusesWrongCredentialsRolesAndMethods() {
    Credential foreign = KeyRing.generate(new Random(2)).issue(APPLICATION);
    assertFails(connect(foreign), ErrorCode.ERROR_CODE_UNAUTHENTICATED);
    String token = keyRing.get().issue(APPLICATION).encode();
    for (String altered :
        List.of(token.replace(".7.", ".8."), token.replace("application.7", "cluster.0"))) {
      assertFails(connect(Credential.decode(altered)), ErrorCode.ERROR_CODE_UNAUTHENTICATED);
    }
    RpcConnection admin = connect(keyRing.get().issue(Principal.of(Role.ADMIN))).join();
    assertFails(push(admin, 7, new byte[1]), ErrorCode.ERROR_CODE_PERMISSION_DENIED);
    assertFails(
        admin.call(Methods.GET_LOAD, Empty.getDefaultInstance(), TIMEOUT),
        ErrorCode.ERROR_CODE_UNKNOWN_METHOD);
  }

  @Test
  void closesConnectionsThatSendGarbageOrSkipTheHandshake() throws IOException {
    RpcConnection connection = connect(keyRing.get().issue(APPLICATION)).join();
    Frame request = new Frame(Frame.REQUEST, Methods.ACQUIRE_CREDIT.id(), 1, new byte[0], 0);
    for (byte[] bytes :
        List.of("GET / HTTP/1.1\r\n".getBytes(UTF_8), ByteBufUtil.getBytes(request.encode()))) {
      try (Socket socket = new Socket(address.host(), address.port())) {
        socket.getOutputStream().write(bytes);
        assertThat(socket.getInputStream().readAllBytes()).hasSizeLessThan(64);
      }
    }
    assertThat(heldCalls).isEmpty();
    assertThat(push(connection, 7, new byte[3]).join().payload().readableBytes()).isEqualTo(3);
  }

  @Test
  void leavesASilentListener() throws IOException {
    try (ServerSocket silent = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      address = new Address("127.0.0.1", silent.getLocalPort());
      assertThat(
              assertFails(
                  connect(keyRing.get().issue(APPLICATION)),
                  ErrorCode.ERROR_CODE_CONNECTION_FAILED))
          .hasMessageContaining("silent");
    }
  }

  @Test
  void keepsABusyConnectionPastTheSilenceTimeoutAndTimesOutTheCall() throws Exception {
    RpcConnection connection = connect(keyRing.get().issue(APPLICATION)).join();
    CompletableFuture<CreditResponse> longCall = acquireCredit(connection, TIMEOUT);
    assertFails(acquireCredit(connection, Duration.ofSeconds(5)), ErrorCode.ERROR_CODE_TIMEOUT);
    heldCalls.take().respond(CreditResponse.newBuilder().setCreditId(4).build());
    assertThat(longCall.join().getCreditId()).isEqualTo(4);
  }

  @Test
  void tellsTheHandlerOfACancelledCallAndKeepsTheConnection() throws Exception {
    RpcConnection connection = connect(keyRing.get().issue(APPLICATION)).join();
    CompletableFuture<Reply<CreditResponse>> reply =
        connection.call(
            Methods.ACQUIRE_CREDIT,
            CreditRequest.getDefaultInstance(),
            Unpooled.EMPTY_BUFFER,
            TIMEOUT);
    Call<CreditRequest, CreditResponse> call = heldCalls.take();
    assertThat(call.isCancelled()).isFalse();

    reply.cancel(false);

    await().until(call::isCancelled);
    ByteBuf payload = Unpooled.directBuffer().writeZero(100);
    call.respond(CreditResponse.getDefaultInstance(), payload).join();
    assertThat(payload.refCnt()).isZero();
    assertThat(push(connection, 7, new byte[3]).join().payload().readableBytes()).isEqualTo(3);
  }

  @Test
  void stopsGracefullyAfterTheNotificationAndTheLastAnswer() throws Exception {
    BlockingQueue<PhaseNotice> notices = new LinkedBlockingQueue<>();
    RpcConnection connection =
        newClient(keyRing.get().issue(APPLICATION))
            .connect(address, Methods.PHASE_CHANGED.newListener(notices::add))
            .join();
    CompletableFuture<CreditResponse> response = acquireCredit(connection, TIMEOUT);
    Call<CreditRequest, CreditResponse> call = heldCalls.take();
    PhaseNotice notice =
        PhaseNotice.newBuilder().setPhase(ServerPhase.SERVER_PHASE_RESTARTING).build();
    server.broadcast(Methods.PHASE_CHANGED, notice);
    CompletableFuture<Void> stopped = server.stopGracefully();
    assertThat(notices.take()).isEqualTo(notice);
    assertThat(stopped).isNotDone();
    call.respond(CreditResponse.newBuilder().setCreditId(1).build());
    assertThat(response.join().getCreditId()).isEqualTo(1);
    stopped.join();
    connection.getCloseFuture().join();
    assertFails(acquireCredit(connection, TIMEOUT), ErrorCode.ERROR_CODE_CONNECTION_FAILED);
  }

  @Test
  void rotatesKeysWithoutARestart() {
    Credential oldCredential = keyRing.get().issue(APPLICATION);
    RpcConnection oldConnection = connect(oldCredential).join();
    KeyRing bothKeys = keyRing.get().withNewKey(new Random(3));
    keyRing.set(bothKeys.withIssuingKey(bothKeys.getKeyIds().get(1)));
    RpcConnection newConnection = connect(keyRing.get().issue(APPLICATION)).join();
    assertThat(connect(oldCredential).join().isOpen()).isTrue();

    keyRing.set(KeyRing.decode(keyRing.get().withoutKey(oldCredential.getKeyId()).encode()));
    await().until(() -> !oldConnection.isOpen());
    assertFails(connect(oldCredential), ErrorCode.ERROR_CODE_UNAUTHENTICATED);
    assertThat(newConnection.isOpen()).isTrue();
  }

  @Test
  void coordinatorClientSkipsDeadAddressesAndFollowsTheLeaderHint() throws IOException {
    RpcError notLeader =
        RpcError.newBuilder()
            .setCode(ErrorCode.ERROR_CODE_NOT_LEADER)
            .setLeaderAddress(address.toString())
            .build();
    RpcService follower =
        new RpcService().handle(Methods.GET_PHASE, call -> call.fail(new RpcException(notLeader)));
    Address followerAddress =
        new RpcServer(platform, network, keyRing::get, follower).listen(ANY_PORT);
    RpcServer stoppedServer = new RpcServer(platform, network, keyRing::get, follower);
    Address deadAddress = stoppedServer.listen(ANY_PORT);
    stoppedServer.close();
    CoordinatorClient client =
        new CoordinatorClient(
            newClient(keyRing.get().issue(APPLICATION)),
            platform.newEventLoop("test"),
            List.of(deadAddress, followerAddress),
            Notification.Listener.NONE);

    client.call(Methods.GET_PHASE, Empty.getDefaultInstance(), TIMEOUT).join();
    assertThat(client.getLeaderAddress()).isEqualTo(address);

    server.stopGracefully().join();
    assertFails(
        client.call(Methods.GET_PHASE, Empty.getDefaultInstance(), Duration.ofMillis(200)),
        ErrorCode.ERROR_CODE_UNAVAILABLE);
  }

  @Test
  void coordinatorClientFailsOnlyIfMostCoordinatorsRefuseItsCredential() throws IOException {
    KeyRing otherKeyRing = KeyRing.generate(platform.getRandom());
    Address staleAddress =
        new RpcServer(platform, network, () -> otherKeyRing, new RpcService()).listen(ANY_PORT);
    Function<KeyRing, CompletableFuture<?>> callWithKey =
        issuer ->
            new CoordinatorClient(
                    newClient(issuer.issue(APPLICATION)),
                    platform.newEventLoop("test"),
                    List.of(staleAddress, address),
                    Notification.Listener.NONE)
                .call(Methods.GET_PHASE, Empty.getDefaultInstance(), TIMEOUT);

    callWithKey.apply(keyRing.get()).join();
    assertFails(
        callWithKey.apply(KeyRing.generate(platform.getRandom())),
        ErrorCode.ERROR_CODE_UNAUTHENTICATED);
  }

  private static PayloadReceiver admitEcho(Call<PushRequest, PushResponse> call, int length) {
    call.checkAccess(call.getRequest().getApplicationId());
    return new PayloadReceiver() {
      @Override
      public void onPayload(ByteBuf payload) {
        call.respond(PushResponse.getDefaultInstance(), payload);
      }

      @Override
      public void onAborted() {}
    };
  }

  private RpcClient newClient(Credential credential) {
    return new RpcClient(platform, network, () -> credential);
  }

  private CompletableFuture<RpcConnection> connect(Credential credential) {
    return newClient(credential).connect(address, Notification.Listener.NONE);
  }

  private static CompletableFuture<Reply<PushResponse>> push(
      RpcConnection connection, long applicationId, byte[] bytes) {
    PushRequest request = PushRequest.newBuilder().setApplicationId(applicationId).build();
    return connection.call(Methods.PUSH, request, Unpooled.wrappedBuffer(bytes), TIMEOUT);
  }

  private static CompletableFuture<CreditResponse> acquireCredit(
      RpcConnection connection, Duration timeout) {
    return connection.call(Methods.ACQUIRE_CREDIT, CreditRequest.getDefaultInstance(), timeout);
  }

  private static RpcException assertFails(CompletableFuture<?> future, ErrorCode expectedCode) {
    Throwable failure = catchThrowable(future::join);
    assertThat(failure).isNotNull();
    RpcException exception = RpcException.from(failure);
    assertThat(exception.getCode()).as(exception.getMessage()).isEqualTo(expectedCode);
    return exception;
  }
}
