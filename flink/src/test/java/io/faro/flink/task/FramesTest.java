package io.faro.flink.task;

import static org.assertj.core.api.Assertions.assertThat;

import io.faro.client.engine.PartitionedBuffer;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.apache.flink.configuration.NettyShuffleEnvironmentOptions.CompressionCodec;
import org.apache.flink.runtime.io.network.buffer.Buffer;

class FramesTest {
  private static final int PARTITION_COUNT = 5;
  private static final byte[] EVENT = {1, 2, 3};

  /** Stands for an event among the decoded bytes. */
  private static final byte[] EVENT_MARKER = {9, 9, 9, 9, 9, 9, 9};

  @Property(tries = 60, seed = "1")
  void preservesRecordsAndEventsWhereverBlocksEnd(@ForAll long seed, @ForAll CompressionCodec codec)
      throws IOException {
    Random random = new Random(seed);
    List<ByteArrayOutputStream> streams = createOutputs();
    List<ByteArrayOutputStream> expected = createOutputs();
    FrameEncoder encoder = new FrameEncoder(new CollectingSink(streams), PARTITION_COUNT, codec);
    PartitionedBuffer buffer =
        new PartitionedBuffer(encoder, nanos -> {}, PARTITION_COUNT, 0, byteCount -> false);
    for (int count = random.nextInt(20); count > 0; count--) {
      if (random.nextInt(10) == 0) {
        buffer.drain(false);
        encoder.broadcastEvent(ByteBuffer.wrap(EVENT));
        expected.forEach(output -> output.writeBytes(EVENT_MARKER));
      }
      byte[] record = new byte[1 + random.nextInt(1 << random.nextInt(22))];
      if (random.nextBoolean()) {
        random.nextBytes(record);
      }
      int partition = random.nextInt(PARTITION_COUNT);
      buffer.selectPartition(partition);
      buffer.write(record);
      expected.get(partition).write(record);
    }
    buffer.drain(true);
    encoder.finishEmptyPartitions();

    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      byte[] stream = streams.get(partition).toByteArray();
      assertThat(stream.length).isPositive();
      assertThat(Arrays.mismatch(decode(stream, random), expected.get(partition).toByteArray()))
          .isEqualTo(-1);
    }
  }

  private static byte[] decode(byte[] stream, Random random) throws IOException {
    FrameDecoder decoder = new FrameDecoder();
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    for (int offset = 0; offset < stream.length; ) {
      int length = Math.min(stream.length - offset, 1 + random.nextInt(1 << random.nextInt(19)));
      ByteBuffer block = ByteBuffer.wrap(stream, offset, length);
      offset += length;
      while (block.hasRemaining()) {
        Buffer frame = decoder.decodeFrame(block);
        assertThat(decoder.isInsideFrame()).isEqualTo(frame == null);
        if (frame == null) {
          continue;
        }
        if (frame.isBuffer()) {
          Channels.newChannel(output).write(frame.getNioBufferReadable());
        } else {
          assertThat(frame.getNioBufferReadable()).isEqualTo(ByteBuffer.wrap(EVENT));
          output.write(EVENT_MARKER);
        }
        frame.recycleBuffer();
      }
    }
    return output.toByteArray();
  }

  private static List<ByteArrayOutputStream> createOutputs() {
    return Stream.generate(ByteArrayOutputStream::new).limit(PARTITION_COUNT).toList();
  }

  private record CollectingSink(List<ByteArrayOutputStream> streams) implements FrameEncoder.Sink {
    @Override
    public void expectBytes(long byteCount) {}

    @Override
    public void write(int partition, ByteBuffer frame, int payloadBytes, boolean last)
        throws IOException {
      Channels.newChannel(streams.get(partition)).write(frame);
    }
  }
}
