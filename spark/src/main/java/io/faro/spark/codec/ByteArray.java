package io.faro.spark.codec;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Arrays;

/** A reusable, growable byte array with direct access to its content. */
final class ByteArray extends OutputStream {
  private byte[] bytes = new byte[0];
  private int length;

  byte[] getBytes() {
    return bytes;
  }

  int getLength() {
    return length;
  }

  /** Sets the length. The content up to the old length is kept. */
  void setLength(int newLength) {
    if (newLength > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(newLength, 2 * bytes.length));
    }
    length = newLength;
  }

  @Override
  public void write(int value) {
    setLength(length + 1);
    bytes[length - 1] = (byte) value;
  }

  @Override
  public void write(byte[] source, int offset, int count) {
    setLength(length + count);
    System.arraycopy(source, offset, bytes, length - count, count);
  }

  void writeTo(OutputStream output) throws IOException {
    output.write(bytes, 0, length);
  }

  InputStream openInput() {
    return new ByteArrayInputStream(bytes, 0, length);
  }
}
