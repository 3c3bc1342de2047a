package io.faro.transport.rpc;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.MessageLite;
import io.faro.core.Checksums;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * The part of a frame that precedes its payload. Numbers are big-endian.
 *
 * <pre>
 *  0  int16  magic "FR"
 *  2  int8   wire format version
 *  3  int8   kind
 *  4  int16  method or notification id
 *  6  int32  request id
 * 10  int32  header length
 * 14  int32  payload length
 * 18  int32  CRC32C of the header
 * 22  int32  CRC32C of bytes 0 to 21, so that a damaged length is found before it is waited for
 * 26  header: one Protobuf message
 *     payload: blocks, which have their own checksums
 * </pre>
 *
 * <p>The header of a handshake is a {@code Challenge}, {@code Hello} or {@code Welcome}, and that
 * of an error an {@code RpcError}. A response or error repeats the request id. A keepalive has no
 * header, and its method id is 0 if the sender is alive, 1 if the connection's reads are in a queue
 * that advances, or {@link #CANCEL_METHOD_ID}. A cancelled request is still answered.
 */
@SuppressWarnings("ArrayRecordComponent") // Frames are never compared, and a copy would be waste.
record Frame(int kind, int methodId, int requestId, byte[] header, int payloadLength) {
  static final int HANDSHAKE = 1;
  static final int REQUEST = 2;
  static final int RESPONSE = 3;
  static final int ERROR = 4;
  static final int NOTIFICATION = 5;
  static final int KEEPALIVE = 6;

  /** The method id of a keepalive that cancels its request id. */
  static final int CANCEL_METHOD_ID = 2;

  static final short MAGIC = 0x4652;
  static final byte VERSION = 1;
  static final int HEADER_CHECKSUM_OFFSET = 18;
  static final int PREFIX_CHECKSUM_OFFSET = 22;
  static final int PREFIX_BYTES = 26;

  static final int MAX_HANDSHAKE_HEADER_BYTES = 1 << 10;
  static final int MAX_CLIENT_HEADER_BYTES = 4 << 20;
  static final int MAX_HEADER_BYTES = 64 << 20;

  private static final int PARSED_FIELD_BYTES = 64;

  /** Creates a frame without a payload. */
  static Frame of(int kind, int methodId, int requestId, MessageLite header) {
    return new Frame(kind, methodId, requestId, header.toByteArray(), 0);
  }

  static Frame newCancel(int requestId) {
    return new Frame(KEEPALIVE, CANCEL_METHOD_ID, requestId, new byte[0], 0);
  }

  /** Returns about how much heap the parsed header takes. A field of two bytes can be an object. */
  long estimateParsedBytes() {
    CodedInputStream input = CodedInputStream.newInstance(header);
    long fieldCount = 0;
    try {
      for (int tag = input.readTag(); tag != 0 && input.skipField(tag); tag = input.readTag()) {
        fieldCount++;
      }
    } catch (IOException e) {
      // The parser stops at the same field, and reports it.
    }
    return header.length + fieldCount * PARSED_FIELD_BYTES;
  }

  ByteBuf encode() {
    ByteBuffer bytes = ByteBuffer.allocate(PREFIX_BYTES + header.length);
    bytes.putShort(MAGIC).put(VERSION).put((byte) kind).putShort((short) methodId);
    bytes.putInt(requestId).putInt(header.length).putInt(payloadLength);
    bytes.putInt(Checksums.computeCrc32c(header, header.length));
    bytes.putInt(Checksums.computeCrc32c(bytes.array(), PREFIX_CHECKSUM_OFFSET));
    return Unpooled.wrappedBuffer(bytes.put(header).array());
  }
}
