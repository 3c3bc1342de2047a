package io.faro.transport.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.faro.core.Limits;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.ProtocolException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class FrameDecoderTest {
  private static final int MAX_HEADER_BYTES = 4096;

  @Test
  void encodesWireFormatVersion1() {
    Frame frame = new Frame(Frame.REQUEST, 3, 258, new byte[] {8, 7}, 24);
    assertThat(ByteBufUtil.hexDump(frame.encode()))
        .isEqualTo("465201020003000001020000000200000018b8bfd0818e0b18270807");
  }

  @Property(tries = 200, seed = "1")
  void decodesFramesUnderAnySegmentation(@ForAll long seed) throws IOException {
    Random random = new Random(seed);
    List<String> expectedFrames = new ArrayList<>();
    byte[] stream = generateStream(random, expectedFrames, 50_000);
    Recorder recorder = new Recorder();
    recorder.feed(stream, random);
    assertThat(recorder.frames).isEqualTo(expectedFrames);
    assertThat(recorder.decoder.hasPartialFrame()).isFalse();
    assertThat(recorder.allocator.metric().usedDirectMemory()).isZero();
  }

  @Property(tries = 3000, seed = "2")
  void neverDeliversAnAlteredHeaderOrLeaksMemory(@ForAll long seed) throws IOException {
    Random random = new Random(seed);
    List<String> expectedFrames = new ArrayList<>();
    byte[] stream = generateStream(random, expectedFrames, 20);
    for (int count = 1 + random.nextInt(4); count > 0; count--) {
      stream[random.nextInt(stream.length)] = (byte) random.nextInt();
    }
    Recorder recorder = new Recorder();
    try {
      recorder.feed(Arrays.copyOf(stream, 1 + random.nextInt(stream.length)), random);
    } catch (ProtocolException e) {
      assertThat(e).hasMessageMatching(".*(Faro frame|version|limit|checksum).*");
    }
    recorder.decoder.close();
    assertThat(stripPayloads(recorder.frames))
        .isEqualTo(stripPayloads(expectedFrames.subList(0, recorder.frames.size())));
    assertThat(recorder.allocator.metric().usedDirectMemory()).isZero();
  }

  @Test
  void refusesOversizedFramesFromThePrefixAlone() {
    Frame largeHeader = new Frame(Frame.REQUEST, 1, 1, new byte[MAX_HEADER_BYTES + 1], 0);
    Frame largePayload = new Frame(Frame.REQUEST, 1, 1, new byte[0], Limits.MAX_PUSH_BYTES + 1);
    Frame negativePayload = new Frame(Frame.REQUEST, 1, 1, new byte[0], -1);
    for (Frame frame : List.of(largeHeader, largePayload, negativePayload)) {
      assertThatThrownBy(
              () -> new Recorder().decoder.decode(frame.encode().slice(0, Frame.PREFIX_BYTES)))
          .hasMessageContaining("outside the limit");
    }
  }

  @Test
  void detectsEveryFlippedPrefixBitWithoutWaitingForMoreBytes() {
    for (int bit = 0; bit < 8 * Frame.PREFIX_BYTES; bit++) {
      ByteBuf bytes = new Frame(Frame.REQUEST, 1, 1, new byte[9], 9).encode();
      bytes.setByte(bit / 8, bytes.getByte(bit / 8) ^ (1 << (bit % 8)));
      assertThatThrownBy(() -> new Recorder().decoder.decode(bytes.slice(0, Frame.PREFIX_BYTES)))
          .isInstanceOf(ProtocolException.class);
    }
  }

  @Test
  void refusesALaterWireFormatVersion() {
    ByteBuf bytes = new Frame(Frame.REQUEST, 1, 1, new byte[0], 0).encode().setByte(2, 2);
    assertThatThrownBy(() -> new Recorder().decoder.decode(bytes))
        .hasMessage("unsupported wire format version 2");
  }

  private static List<String> stripPayloads(List<String> frames) {
    return frames.stream().map(frame -> frame.substring(0, frame.indexOf('/'))).toList();
  }

  /** The recorder discards the payloads of odd request ids. */
  private static byte[] generateStream(Random random, List<String> frames, int maxPayloadBytes) {
    ByteArrayOutputStream stream = new ByteArrayOutputStream();
    for (int requestId = 0; requestId < 6; requestId++) {
      byte[] header = new byte[random.nextInt(3) == 0 ? 0 : random.nextInt(100)];
      byte[] payload = new byte[random.nextInt(3) == 0 ? 0 : random.nextInt(maxPayloadBytes)];
      random.nextBytes(header);
      random.nextBytes(payload);
      Frame frame =
          new Frame(Frame.REQUEST, random.nextInt(999), requestId, header, payload.length);
      stream.writeBytes(ByteBufUtil.getBytes(frame.encode()));
      stream.writeBytes(payload);
      if (requestId % 2 == 0) {
        frames.add(describe(frame, payload));
      }
    }
    return stream.toByteArray();
  }

  private static String describe(Frame frame, byte[] payload) {
    return List.of(frame.kind(), frame.methodId(), frame.requestId(), frame.payloadLength())
        + HexFormat.of().formatHex(frame.header())
        + "/"
        + Arrays.hashCode(payload);
  }

  private static final class Recorder implements FrameDecoder.Listener {
    final UnpooledByteBufAllocator allocator = new UnpooledByteBufAllocator(true);
    final FrameDecoder decoder = new FrameDecoder(allocator, this);
    final List<String> frames = new ArrayList<>();

    void feed(byte[] stream, Random random) throws IOException {
      for (int offset = 0; offset < stream.length; ) {
        int length = Math.min(stream.length - offset, 1 + random.nextInt(1 << random.nextInt(16)));
        ByteBuf buffer = random.nextBoolean() ? decoder.acquireReadBuffer() : null;
        buffer = buffer == null ? Unpooled.buffer(length) : buffer;
        length = Math.min(length, buffer.writableBytes());
        try {
          decoder.decode(buffer.writeBytes(stream, offset, length));
        } finally {
          buffer.release();
        }
        offset += length;
      }
    }

    @Override
    public int getMaxHeaderBytes() {
      return MAX_HEADER_BYTES;
    }

    @Override
    public PayloadReceiver onFrame(Frame frame) {
      if (frame.requestId() % 2 == 1) {
        return null;
      }
      return new PayloadReceiver() {
        @Override
        public void onPayload(ByteBuf payload) {
          frames.add(describe(frame, ByteBufUtil.getBytes(payload)));
          payload.release();
        }

        @Override
        public void onAborted() {}
      };
    }
  }
}
