package io.faro.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.faro.core.ShuffleKey;
import io.faro.core.block.BlockFormat;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** A test block, whose payload follows from its id. */
record Block(long attemptId, int partition, int sequence, int payloadLength, boolean last) {

  /** Returns one block for each of the first {@code partitionCount} partitions. */
  static List<Block> listOfAttempt(long attemptId, int partitionCount, int payloadLength) {
    List<Block> blocks = new ArrayList<>();
    for (int partition = 0; partition < partitionCount; partition++) {
      blocks.add(new Block(attemptId, partition, 0, payloadLength, true));
    }
    return blocks;
  }

  static ByteBuffer encode(ShuffleKey shuffle, List<Block> blocks) {
    ByteBuffer buffer = ByteBuffer.allocate(blocks.stream().mapToInt(Block::getLength).sum());
    BlockFormat.Checksummer checksummer = new BlockFormat.Checksummer(shuffle, buffer);
    int offset = 0;
    for (Block block : blocks) {
      BlockFormat.writeHeader(
          buffer,
          offset,
          block.attemptId,
          block.partition,
          block.sequence,
          block.payloadLength,
          block.last);
      buffer.put(offset + BlockFormat.HEADER_BYTES, block.getPayload());
      checksummer.seal(offset);
      offset += block.getLength();
    }
    return buffer;
  }

  /** Verifies, decodes and releases {@code encoded}. */
  static List<Block> decode(ShuffleKey shuffle, ByteBuf encoded) {
    ByteBuffer buffer = ByteBuffer.wrap(ByteBufUtil.getBytes(encoded));
    encoded.release();
    BlockFormat.Checksummer checksummer = new BlockFormat.Checksummer(shuffle, buffer);
    List<Block> blocks = new ArrayList<>();
    for (int offset = 0;
        offset < buffer.limit();
        offset += BlockFormat.getBlockLength(buffer, offset)) {
      assertThat(checksummer.isValid(offset, buffer.limit())).as("checksum").isTrue();
      blocks.add(
          new Block(
              BlockFormat.getAttemptId(buffer, offset),
              BlockFormat.getPartition(buffer, offset),
              BlockFormat.getSequence(buffer, offset),
              BlockFormat.getPayloadLength(buffer, offset),
              BlockFormat.isLast(buffer, offset)));
    }
    return blocks;
  }

  int getLength() {
    return BlockFormat.HEADER_BYTES + payloadLength;
  }

  byte[] getPayload() {
    byte[] payload = new byte[payloadLength];
    new Random(attemptId * 1_000_003 + partition * 1009L + sequence).nextBytes(payload);
    return payload;
  }
}
