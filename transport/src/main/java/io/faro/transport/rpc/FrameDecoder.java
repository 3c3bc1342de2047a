package io.faro.transport.rpc;

import io.faro.core.Checksums;
import io.faro.core.Limits;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Splits a byte stream into frames. A header takes memory only as its bytes arrive, and a payload
 * only after the listener has admitted it.
 */
final class FrameDecoder {
  private static final int MAX_PAYLOAD_BYTES =
      Math.max(Limits.MAX_PUSH_BYTES, Limits.MAX_FETCH_BYTES);

  /** Below this remainder, one larger read that includes the next frames is cheaper than a copy. */
  private static final int MIN_DIRECT_READ_BYTES = 16 << 10;

  private static final byte[] NO_BYTES = {};

  interface Listener {
    int getMaxHeaderBytes();

    /** Called before the buffer of a header grows to {@code byteCount}, and with 0 at its end. */
    default void onPartialHeader(int byteCount) {}

    /** Returns the receiver of the frame's payload, or null to discard the payload. */
    @Nullable PayloadReceiver onFrame(Frame frame) throws IOException;
  }

  private final ByteBufAllocator allocator;
  private final Listener listener;
  private final ByteBuffer prefix = ByteBuffer.allocate(Frame.PREFIX_BYTES);
  private byte[] header = NO_BYTES;
  private int headerOffset;
  private int remainingPayloadBytes;
  private @Nullable PayloadReceiver receiver;
  private ByteBuf payload = Unpooled.EMPTY_BUFFER;
  private @Nullable ByteBuf readBuffer;
  private boolean closed;

  FrameDecoder(ByteBufAllocator allocator, Listener listener) {
    this.allocator = allocator;
    this.listener = listener;
  }

  void decode(ByteBuf bytes) throws IOException {
    while (!closed && bytes.isReadable()) {
      if (remainingPayloadBytes > 0) {
        readPayload(bytes);
      } else if (readPrefix(bytes) && readHeader(bytes)) {
        startFrame();
      }
    }
  }

  /** Returns a retained view of the unfilled part of the current payload, or null. */
  @Nullable ByteBuf acquireReadBuffer() {
    readBuffer =
        receiver == null || remainingPayloadBytes < MIN_DIRECT_READ_BYTES
            ? null
            : payload.slice(payload.writerIndex(), remainingPayloadBytes).retain().clear();
    return readBuffer;
  }

  boolean hasPartialFrame() {
    return prefix.position() > 0 || remainingPayloadBytes > 0;
  }

  /** Aborts the current payload and ignores later bytes. */
  void close() {
    closed = true;
    header = NO_BYTES;
    PayloadReceiver abortedReceiver = receiver;
    receiver = null;
    if (abortedReceiver != null) {
      payload.release();
      abortedReceiver.onAborted();
    }
  }

  private boolean readPrefix(ByteBuf bytes) throws ProtocolException {
    if (!prefix.hasRemaining()) {
      return true;
    }
    int byteCount = Math.min(prefix.remaining(), bytes.readableBytes());
    bytes.readBytes(prefix.array(), prefix.position(), byteCount);
    prefix.position(prefix.position() + byteCount);
    if (prefix.position() >= Short.BYTES && prefix.getShort(0) != Frame.MAGIC) {
      throw new ProtocolException("not a Faro frame; check the port and the TLS options");
    }
    if (prefix.hasRemaining()) {
      return false;
    }
    if (prefix.get(2) != Frame.VERSION) {
      throw new ProtocolException("unsupported wire format version " + prefix.get(2));
    }
    checkChecksum(Frame.PREFIX_CHECKSUM_OFFSET, prefix.array(), Frame.PREFIX_CHECKSUM_OFFSET);
    checkLength("header", getHeaderLength(), listener.getMaxHeaderBytes());
    checkLength("payload", getPayloadLength(), MAX_PAYLOAD_BYTES);
    return true;
  }

  private boolean readHeader(ByteBuf bytes) {
    int headerLength = getHeaderLength();
    int byteCount = Math.min(headerLength - headerOffset, bytes.readableBytes());
    if (headerOffset + byteCount > header.length) {
      int capacity = Math.min(headerLength, 2 * (headerOffset + byteCount));
      listener.onPartialHeader(capacity);
      if (closed) {
        return false;
      }
      header = Arrays.copyOf(header, capacity);
    }
    bytes.readBytes(header, headerOffset, byteCount);
    headerOffset += byteCount;
    return headerOffset == headerLength;
  }

  private void startFrame() throws IOException {
    checkChecksum(Frame.HEADER_CHECKSUM_OFFSET, header, header.length);
    Frame frame =
        new Frame(prefix.get(3), prefix.getShort(4), prefix.getInt(6), header, getPayloadLength());
    prefix.clear();
    header = NO_BYTES;
    headerOffset = 0;
    listener.onPartialHeader(0);
    remainingPayloadBytes = frame.payloadLength();
    payload = Unpooled.EMPTY_BUFFER;
    receiver = listener.onFrame(frame);
    if (closed) {
      close();
    } else if (remainingPayloadBytes == 0) {
      finishFrame();
    } else if (receiver != null) {
      try {
        payload = allocator.directBuffer(remainingPayloadBytes, remainingPayloadBytes);
      } catch (OutOfMemoryError e) {
        receiver.onOutOfMemory(e);
        receiver = null;
      }
    }
  }

  @SuppressWarnings("ReferenceEquality") // Only the identical buffer already holds the bytes.
  private void readPayload(ByteBuf bytes) {
    int byteCount = Math.min(remainingPayloadBytes, bytes.readableBytes());
    if (bytes == readBuffer) {
      payload.writerIndex(payload.writerIndex() + byteCount);
    } else if (receiver != null) {
      payload.writeBytes(bytes, bytes.readerIndex(), byteCount);
    }
    readBuffer = null;
    bytes.skipBytes(byteCount);
    remainingPayloadBytes -= byteCount;
    if (remainingPayloadBytes == 0) {
      finishFrame();
    }
  }

  private void finishFrame() {
    PayloadReceiver finishedReceiver = receiver;
    receiver = null;
    if (finishedReceiver != null) {
      finishedReceiver.onPayload(payload);
    }
  }

  private int getHeaderLength() {
    return prefix.getInt(10);
  }

  private int getPayloadLength() {
    return prefix.getInt(14);
  }

  private void checkChecksum(int offset, byte[] bytes, int length) throws ProtocolException {
    if (prefix.getInt(offset) != Checksums.computeCrc32c(bytes, length)) {
      throw new ProtocolException("frame checksum mismatch");
    }
  }

  private static void checkLength(String part, int length, int limit) throws ProtocolException {
    if (length < 0 || length > limit) {
      throw new ProtocolException(
          "frame " + part + " of " + length + " bytes is outside the limit of " + limit);
    }
  }
}
