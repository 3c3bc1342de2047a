package io.faro.flink.task;

import io.faro.client.engine.PartitionEncoder;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.BitSet;
import org.apache.flink.configuration.NettyShuffleEnvironmentOptions.CompressionCodec;

/** Cuts the bytes of each partition into {@link Frames}. Not thread-safe. */
final class FrameEncoder extends PartitionEncoder {
  /** Receives the frames. */
  interface Sink {
    /** See {@link io.faro.client.MapWriter#expectBytes}. */
    void expectBytes(long byteCount);

    /**
     * Consumes {@code frame}.
     *
     * @param payloadBytes the length of its payload before compression
     * @param last whether the partition gets no further frame
     */
    void write(int partition, ByteBuffer frame, int payloadBytes, boolean last) throws IOException;
  }

  private final Sink sink;
  private final int partitionCount;
  private final byte compressedKind;
  private final FrameCompressor compressor;
  private final byte[] frame = new byte[Frames.HEADER_BYTES + Frames.MAX_PAYLOAD_BYTES];
  private final BitSet writtenPartitions = new BitSet();
  private int payloadBytes;

  FrameEncoder(Sink sink, int partitionCount, CompressionCodec codec) {
    super(sink::expectBytes);
    this.sink = sink;
    this.partitionCount = partitionCount;
    this.compressedKind = Frames.getKind(codec);
    this.compressor = new FrameCompressor(codec);
  }

  @Override
  public void append(byte[] source, int offset, int length) throws IOException {
    for (int end = offset + length; offset < end; ) {
      if (payloadBytes == Frames.MAX_PAYLOAD_BYTES) {
        finishPartition(false);
      }
      int count = Math.min(end - offset, Frames.MAX_PAYLOAD_BYTES - payloadBytes);
      System.arraycopy(source, offset, frame, Frames.HEADER_BYTES + payloadBytes, count);
      offset += count;
      payloadBytes += count;
    }
  }

  @Override
  public void finishPartition(boolean last) throws IOException {
    int compressedBytes = compressor.compressFrame(frame, payloadBytes);
    if (compressedBytes >= 0) {
      emitFrame(compressedKind, compressor.getOutput(), compressedBytes, last);
    } else {
      emitFrame(Frames.DATA, frame, payloadBytes, last);
    }
    payloadBytes = 0;
  }

  /** Writes {@code event} to every partition. Each must be at the end of a record. */
  void broadcastEvent(ByteBuffer event) throws IOException {
    if (event.remaining() > Frames.MAX_PAYLOAD_BYTES) {
      throw new IOException(
          "an event of %d bytes exceeds %d".formatted(event.remaining(), Frames.MAX_PAYLOAD_BYTES));
    }
    payloadBytes = event.remaining();
    event.get(frame, Frames.HEADER_BYTES, payloadBytes);
    for (int partition = 0; partition < partitionCount; partition++) {
      startPartition(partition);
      emitFrame(Frames.EVENT, frame, payloadBytes, false);
    }
    payloadBytes = 0;
  }

  /** Gives each partition without frames an empty one, because readers expect every stream. */
  void finishEmptyPartitions() throws IOException {
    for (int partition = 0; partition < partitionCount; partition++) {
      startPartition(partition);
      if (!writtenPartitions.get(partition)) {
        finishPartition(true);
      }
    }
  }

  private void emitFrame(byte kind, byte[] bytes, int length, boolean last) throws IOException {
    writtenPartitions.set(getPartition());
    ByteBuffer buffer = ByteBuffer.wrap(bytes, 0, Frames.HEADER_BYTES + length);
    sink.write(getPartition(), buffer.put(0, kind).putInt(1, length), payloadBytes, last);
  }
}
