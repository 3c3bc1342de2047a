package io.faro.testing.regression;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.UnknownFieldSet;
import io.faro.cli.local.LocalCluster;
import io.faro.cli.local.LocalClusterSpec;
import io.faro.cli.local.LocalNode;
import io.faro.core.block.AttemptSet;
import io.faro.core.runtime.Platform;
import io.faro.core.runtime.SystemPlatform;
import io.faro.transport.AdminMethods;
import io.faro.transport.Methods;
import io.faro.transport.auth.Credential;
import io.faro.transport.auth.KeyRing;
import io.faro.transport.auth.Principal;
import io.faro.transport.auth.Role;
import io.faro.transport.net.NettyNetwork;
import io.faro.transport.net.Tls;
import io.faro.transport.proto.ErrorCode;
import io.faro.transport.proto.FetchRequest;
import io.faro.transport.proto.FetchResponse;
import io.faro.transport.proto.LocateRequest;
import io.faro.transport.proto.Placement;
import io.faro.transport.proto.PushRequest;
import io.faro.transport.proto.PushSlice;
import io.faro.transport.proto.RegisterApplicationRequest;
import io.faro.transport.proto.RegisterApplicationResponse;
import io.faro.transport.rpc.Method;
import io.faro.transport.rpc.Notification;
import io.faro.transport.rpc.Reply;
import io.faro.transport.rpc.RpcClient;
import io.faro.transport.rpc.RpcConnection;
import io.faro.transport.rpc.RpcException;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Calls real processes as another version would: an older one omits fields, and a newer one adds
 * unknown fields. The methods are found by reflection, so a new one is covered too.
 */
class EveryMethodIT {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final ByteString UNKNOWN_FIELD =
      UnknownFieldSet.newBuilder()
          .addField(999, UnknownFieldSet.Field.newBuilder().addVarint(1).build())
          .build()
          .toByteString();

  /** The errors that tell the caller what is wrong with its request. */
  private static final Set<ErrorCode> REFUSALS =
      EnumSet.of(
          ErrorCode.ERROR_CODE_INVALID_ARGUMENT,
          ErrorCode.ERROR_CODE_NOT_FOUND,
          ErrorCode.ERROR_CODE_FAILED_PRECONDITION,
          ErrorCode.ERROR_CODE_APPLICATION_ENDED);

  private static Platform platform;
  private static NettyNetwork network;
  private static LocalCluster cluster;
  private static KeyRing keyRing;
  private static LocalNode server;
  private static LocalNode coordinator;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException, InterruptedException {
    platform = new SystemPlatform();
    network = new NettyNetwork(1, Tls.DISABLED);
    cluster =
        LocalCluster.start(
            LocalClusterSpec.builder(directory).serverCount(1).coordinatorCount(1).build());
    keyRing = KeyRing.load(cluster.getDirectory().getClusterKeyFile());
    server = cluster.getServers().get(0);
    coordinator = cluster.getCoordinators().get(0);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
    network.close();
    platform.close();
  }

  @Test
  void answersARequestWithoutKnownFieldsAndOnlyForThePermittedRoles() throws Exception {
    List<Method<?, ?>> methods = listMethods();
    assertThat(methods).contains(Methods.PUSH, Methods.HEARTBEAT, AdminMethods.START_UPGRADE);
    for (Role role : Role.values()) {
      Credential credential = keyRing.issue(Principal.of(role));
      List<RpcConnection> connections =
          List.of(connect(server, credential), connect(coordinator, credential));
      for (Method<?, ?> method : methods) {
        List<Optional<ErrorCode>> outcomes = new ArrayList<>();
        for (RpcConnection connection : connections) {
          outcomes.add(callWithoutKnownFields(connection, method));
        }
        outcomes.removeIf(Optional.of(ErrorCode.ERROR_CODE_UNKNOWN_METHOD)::equals);
        assertThat(outcomes)
            .as("%s as %s", method.name(), role)
            .isNotEmpty()
            .allMatch(
                outcome ->
                    method.roles().contains(role)
                        ? outcome.map(REFUSALS::contains).orElse(true)
                        : outcome.equals(Optional.of(ErrorCode.ERROR_CODE_PERMISSION_DENIED)));
      }
    }
    assertThat(server.getStartCount()).isOne();
    assertThat(coordinator.getStartCount()).isOne();
  }

  @Test
  void servesAClientThatSendsOnlyTheRequiredFields() throws Exception {
    RegisterApplicationResponse application =
        call(
            connect(coordinator, keyRing.issue(Principal.of(Role.CLIENT))),
            Methods.REGISTER_APPLICATION,
            RegisterApplicationRequest.newBuilder().setRequestId("request").build());
    long applicationId = application.getApplicationId();
    RpcConnection connection = connect(server, Credential.decode(application.getToken()));
    ByteBuffer block = SingleBlock.create(applicationId, 0, 100);

    PushRequest push =
        PushRequest.newBuilder()
            .setApplicationId(applicationId)
            .addSlices(
                PushSlice.newBuilder()
                    .setPlacement(Placement.newBuilder().setEndPartition(1))
                    .setByteCount(block.remaining()))
            .build();
    connection
        .call(
            Methods.PUSH,
            addUnknownField(Methods.PUSH, push.toByteString()),
            Unpooled.copiedBuffer(block),
            TIMEOUT)
        .join();
    LocateRequest locate =
        LocateRequest.newBuilder()
            .setApplicationId(applicationId)
            .addAllPartitionRanges(List.of(0, 1))
            .setAttempts(ByteString.copyFrom(AttemptSet.of(0).encode()))
            .build();
    FetchRequest fetch =
        FetchRequest.newBuilder()
            .setApplicationId(applicationId)
            .setBlockIndex(call(connection, Methods.LOCATE, locate).getBlockIndex())
            .build();
    Reply<FetchResponse> reply =
        connection.call(Methods.FETCH, fetch, Unpooled.EMPTY_BUFFER, TIMEOUT).join();
    assertThat(reply.payload().nioBuffer()).isEqualTo(block);
    reply.payload().release();
  }

  private static List<Method<?, ?>> listMethods() throws IllegalAccessException {
    List<Method<?, ?>> methods = new ArrayList<>();
    for (Class<?> holder : List.of(Methods.class, AdminMethods.class)) {
      for (Field field : holder.getFields()) {
        if (field.get(null) instanceof Method<?, ?> method) {
          methods.add(method);
        }
      }
    }
    return methods;
  }

  private static RpcConnection connect(LocalNode node, Credential credential) {
    return new RpcClient(platform, network, () -> credential)
        .connect(node.getAddress(), Notification.Listener.NONE)
        .join();
  }

  /** Returns the error of the call, if it fails. */
  private static <Q extends MessageLite, R extends MessageLite>
      Optional<ErrorCode> callWithoutKnownFields(RpcConnection connection, Method<Q, R> method)
          throws InvalidProtocolBufferException {
    return connection
        .call(method, addUnknownField(method, ByteString.EMPTY), TIMEOUT)
        .handle((response, failure) -> Optional.ofNullable(failure).map(RpcException::from))
        .join()
        .map(RpcException::getCode);
  }

  private static <Q extends MessageLite, R extends MessageLite> R call(
      RpcConnection connection, Method<Q, R> method, Q request)
      throws InvalidProtocolBufferException {
    return connection.call(method, addUnknownField(method, request.toByteString()), TIMEOUT).join();
  }

  private static <Q extends MessageLite> Q addUnknownField(Method<Q, ?> method, ByteString request)
      throws InvalidProtocolBufferException {
    return method.requestParser().get().parseFrom(request.concat(UNKNOWN_FIELD));
  }
}
