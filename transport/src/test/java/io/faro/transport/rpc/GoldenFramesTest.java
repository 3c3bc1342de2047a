package io.faro.transport.rpc;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import com.google.protobuf.TextFormat;
import com.google.protobuf.UnknownFieldSet;
import io.faro.core.ShuffleKey;
import io.faro.core.block.AttemptSet;
import io.faro.core.block.BlockFormat;
import io.faro.core.block.BlockIndex;
import io.faro.transport.Methods;
import io.faro.transport.auth.KeyRing;
import io.faro.transport.auth.Principal;
import io.faro.transport.proto.Challenge;
import io.faro.transport.proto.FetchRequest;
import io.faro.transport.proto.FetchResponse;
import io.faro.transport.proto.HeartbeatRequest;
import io.faro.transport.proto.HeartbeatResponse;
import io.faro.transport.proto.Hello;
import io.faro.transport.proto.LocateRequest;
import io.faro.transport.proto.LocateResponse;
import io.faro.transport.proto.MemberList;
import io.faro.transport.proto.PhaseNotice;
import io.faro.transport.proto.PushRequest;
import io.faro.transport.proto.PushResponse;
import io.faro.transport.proto.RpcError;
import io.faro.transport.proto.Welcome;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * Each golden file is one frame as version 0.1.0 sends it. Every later version must decode it to
 * the same values, and encode those values to the same bytes.
 */
class GoldenFramesTest {
  private static final int REQUEST_ID = 258;
  private static final ByteString NO_PAYLOAD = ByteString.EMPTY;

  @Test
  void checkHandshakeFrames() throws IOException {
    ByteString listenerNonce = ByteString.copyFromUtf8("0123456789abcdef");
    ByteString peerNonce = ByteString.copyFromUtf8("fedcba9876543210");

    checkHandshake("challenge", Challenge.newBuilder().setNonce(listenerNonce).build());
    checkHandshake(
        "hello",
        parseText(
            Hello.newBuilder()
                .setNonce(peerNonce)
                .setProof(computeProof(FramedConnection.HELLO_PURPOSE, listenerNonce, peerNonce)),
            "role: 'APPLICATION' application_id: 42 key_id: 'k1'"));
    checkHandshake(
        "welcome",
        parseText(
            Welcome.newBuilder()
                .setProof(computeProof(FramedConnection.WELCOME_PURPOSE, listenerNonce, peerNonce)),
            "server_id: 3 incarnation: 77"));
  }

  @Test
  void checkPushFrames() throws IOException {
    Message request =
        parseText(
            PushRequest.newBuilder(),
            """
            application_id: 42 sync: true credit_id: 9
            slices {
              byte_count: 29 forward_server_id: 2
              placement {
                shuffle_id: 7 start_partition: 4 end_partition: 8 split_level: 2 slot: 5
                pinned_server_ids: [3, 1, 2] disk_durability: true
              }
            }
            """);
    Message response =
        parseText(
            PushResponse.newBuilder(),
            """
            deleted_slice_indexes: 1 congested: true forwarded_slice_indexes: 2
            hot_groups { slice_index: 3 split_level: 4 }
            """);

    checkExchange(Methods.PUSH, request, encodeBlock(), response, NO_PAYLOAD);
  }

  @Test
  void checkLocateFrames() throws IOException {
    Message request =
        parseText(
            LocateRequest.newBuilder()
                .setAttempts(ByteString.copyFrom(AttemptSet.of(3, 4, 5, 300).encode())),
            """
            application_id: 42 shuffle_id: 7 partition_ranges: [4, 8] max_inline_bytes: 1024
            cursor: 10 fail_on_stall: true
            """);
    Message response =
        LocateResponse.newBuilder()
            .setBlockIndex(encodeIndex())
            .setNextCursor(12)
            .setIncomplete(true)
            .build();

    checkExchange(Methods.LOCATE, request, NO_PAYLOAD, response, encodeBlock());
  }

  @Test
  void checkFetchFrames() throws IOException {
    Message request =
        parseText(
            FetchRequest.newBuilder().setBlockIndex(encodeIndex()),
            "application_id: 42 shuffle_id: 7 fail_on_stall: true");

    checkExchange(
        Methods.FETCH, request, NO_PAYLOAD, FetchResponse.getDefaultInstance(), encodeBlock());
  }

  @Test
  void checkHeartbeatFrames() throws IOException {
    Message request =
        parseText(
            HeartbeatRequest.newBuilder(),
            """
            server_id: 3 incarnation: 77 phase: SERVER_PHASE_DRAINING known_map_version: 5
            under_replicated_bytes: 6 failure: 'disk full' drained: true loss_count: 2
            accepts_map_delta: true
            load {
              buffer_capacity_bytes: 11 buffer_used_bytes: 12 dirty_bytes: 13 pushed_bytes: 14
              fetched_bytes: 15 flushed_bytes: 16 disk_bytes_per_second: 17 connection_count: 18
              disks { path: '/d' state: 'healthy' capacity_bytes: 21 free_bytes: 22 stored_bytes: 23 }
            }
            inventory {
              applications {
                application_id: 42 stored_bytes: 31 active: true
                shuffles { shuffle_id: 7 deleted_below_attempt_id: 32 }
                wait_times {
                  flow_control_millis: 51 write_redirect_millis: 52 read_unavailable_millis: 53
                  fetch_millis: 54 push_millis: 55
                }
              }
            }
            """);
    Message members =
        parseText(
            MemberList.newBuilder(),
            """
            version: 6 base_version: 5
            members { server_id: 3 address: 's3:9400' domain: 2 status: MEMBER_STATUS_DEAD repair_epoch: 4 }
            """);
    UnknownFieldSet reservedField =
        UnknownFieldSet.newBuilder()
            .addField(9, UnknownFieldSet.Field.newBuilder().addVarint(1).build())
            .build();
    Message response =
        parseText(
            HeartbeatResponse.newBuilder()
                .setMemberList(members.toByteString())
                .setUnknownFields(reservedField),
            """
            drain_order { incarnation: 77 target_version: '0.2.0' await_signal: true }
            flush_ahead: true send_inventory: true ended_application_ids: 40
            deletions { application_id: 42 shuffle_id: 7 below_attempt_id: 33 }
            over_quota_application_ids: 41 fleet_dirty_fraction: 0.25
            """);

    checkExchange(Methods.HEARTBEAT, request, NO_PAYLOAD, response, NO_PAYLOAD);
  }

  @Test
  void checkErrorAndNotificationFrames() throws IOException {
    Message error =
        parseText(
            RpcError.newBuilder(),
            "code: ERROR_CODE_NOT_LEADER message: 'not the leader' leader_address: 'c1:9700'");
    Message notice =
        parseText(PhaseNotice.newBuilder(), "phase: SERVER_PHASE_DRAINING start_map_version: 5");

    checkFrame("error", new Content(Frame.ERROR, 0, REQUEST_ID, error, NO_PAYLOAD));
    checkFrame(
        "phase-notice",
        new Content(Frame.NOTIFICATION, Methods.PHASE_CHANGED.id(), 0, notice, NO_PAYLOAD));
  }

  private record Content(
      int kind, int methodId, int requestId, Message header, ByteString payload) {}

  private static void checkHandshake(String name, Message header) throws IOException {
    checkFrame(name, new Content(Frame.HANDSHAKE, 0, 0, header, NO_PAYLOAD));
  }

  private static void checkExchange(
      Method<?, ?> method,
      Message request,
      ByteString requestPayload,
      Message response,
      ByteString responsePayload)
      throws IOException {
    checkFrame(
        method.name() + "-request",
        new Content(Frame.REQUEST, method.id(), REQUEST_ID, request, requestPayload));
    checkFrame(
        method.name() + "-response",
        new Content(Frame.RESPONSE, 0, REQUEST_ID, response, responsePayload));
  }

  private static void checkFrame(String name, Content expected) throws IOException {
    Frame frame =
        new Frame(
            expected.kind,
            expected.methodId,
            expected.requestId,
            expected.header.toByteArray(),
            expected.payload.size());
    ByteString encoded =
        ByteString.copyFrom(ByteBufUtil.getBytes(frame.encode())).concat(expected.payload);
    byte[] golden;
    try (InputStream input =
        GoldenFramesTest.class.getResourceAsStream("/golden/wire-1/" + name + ".frame")) {
      golden = input.readAllBytes();
    }

    assertThat(decodeFrames(golden, expected.header)).as(name).containsExactly(expected);
    assertThat(encoded.toByteArray()).as(name).isEqualTo(golden);
  }

  private static List<Content> decodeFrames(byte[] bytes, Message headerPrototype)
      throws IOException {
    List<Content> frames = new ArrayList<>();
    FrameDecoder.Listener listener =
        new FrameDecoder.Listener() {
          @Override
          public int getMaxHeaderBytes() {
            return Frame.MAX_HEADER_BYTES;
          }

          @Override
          public PayloadReceiver onFrame(Frame frame) throws IOException {
            Message header = headerPrototype.getParserForType().parseFrom(frame.header());
            return new PayloadReceiver() {
              @Override
              public void onPayload(ByteBuf payload) {
                ByteString blocks = ByteString.copyFrom(ByteBufUtil.getBytes(payload));
                payload.release();
                frames.add(
                    new Content(frame.kind(), frame.methodId(), frame.requestId(), header, blocks));
              }

              @Override
              public void onAborted() {}
            };
          }
        };
    new FrameDecoder(UnpooledByteBufAllocator.DEFAULT, listener)
        .decode(Unpooled.wrappedBuffer(bytes));
    return frames;
  }

  private static Message parseText(Message.Builder builder, String text) throws IOException {
    TextFormat.merge(text, builder);
    return builder.build();
  }

  private static ByteString computeProof(
      String purpose, ByteString listenerNonce, ByteString peerNonce) {
    return ByteString.copyFrom(
        KeyRing.decode("k1:" + "A".repeat(43))
            .issue(Principal.ofApplication(42))
            .sign(purpose, listenerNonce.toByteArray(), peerNonce.toByteArray()));
  }

  private static ByteString encodeBlock() {
    byte[] payload = "bytes".getBytes(UTF_8);
    ByteBuffer block = ByteBuffer.allocate(BlockFormat.HEADER_BYTES + payload.length);
    BlockFormat.writeHeader(block, 0, 300, 6, 1, payload.length, true);
    block.put(BlockFormat.HEADER_BYTES, payload);
    new BlockFormat.Checksummer(new ShuffleKey(42, 7), block).seal(0);
    return ByteString.copyFrom(block);
  }

  private static ByteString encodeIndex() {
    BlockIndex index = new BlockIndex();
    index.add(11, 300, 6, 1, 5, true);
    return ByteString.copyFrom(index.encode());
  }
}
