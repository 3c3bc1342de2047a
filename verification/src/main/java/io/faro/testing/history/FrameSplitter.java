package io.faro.testing.history;

import com.google.protobuf.InvalidProtocolBufferException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;

/**
 * Splits one direction of a connection into frames. It shares no code with the transport's decoder,
 * so that it observes the wire format independently. Not thread-safe.
 */
final class FrameSplitter {
  static final int HANDSHAKE = 1;
  static final int REQUEST = 2;
  static final int RESPONSE = 3;
  static final int ERROR = 4;

  private static final int PREFIX_BYTES = 26;

  /** A frame whose buffers are valid only during {@link Listener#onFrame}. */
  record Frame(int kind, int methodId, int requestId, ByteBuffer header, ByteBuffer payload) {}

  interface Listener {
    void onFrame(Frame frame) throws InvalidProtocolBufferException;
  }

  private final Listener listener;
  private ByteBuf pending = Unpooled.buffer(0);

  FrameSplitter(Listener listener) {
    this.listener = listener;
  }

  /** Appends the readable bytes of {@code bytes}, without moving its indexes. */
  void append(ByteBuf bytes) {
    pending.writeBytes(bytes, bytes.readerIndex(), bytes.readableBytes());
    while (pending.readableBytes() >= PREFIX_BYTES) {
      ByteBuffer view = pending.nioBuffer().slice();
      int headerLength = view.getInt(10);
      int payloadLength = view.getInt(14);
      int frameLength = PREFIX_BYTES + headerLength + payloadLength;
      if (view.remaining() < frameLength) {
        return;
      }
      ByteBuffer header = view.slice(PREFIX_BYTES, headerLength);
      ByteBuffer payload = view.slice(PREFIX_BYTES + headerLength, payloadLength);
      try {
        listener.onFrame(new Frame(view.get(3), view.getShort(4), view.getInt(6), header, payload));
      } catch (InvalidProtocolBufferException e) {
        throw new UncheckedIOException(e);
      }
      pending.skipBytes(frameLength);
      pending = pending.isReadable() ? pending.discardSomeReadBytes() : Unpooled.buffer(0);
    }
  }
}
