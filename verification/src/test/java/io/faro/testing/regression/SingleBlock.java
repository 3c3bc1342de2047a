package io.faro.testing.regression;

import io.faro.core.Durability;
import io.faro.core.ShuffleKey;
import io.faro.core.block.BlockFormat;
import io.faro.core.placement.GroupPlacement;
import java.nio.ByteBuffer;
import java.util.List;

/** Creates the only block of an attempt of shuffle 0, which has one partition. */
final class SingleBlock {
  static final GroupPlacement PLACEMENT =
      new GroupPlacement(0, 0, 1, 0, 0, List.of(), Durability.REPLICATED);

  private SingleBlock() {}

  static ByteBuffer create(long applicationId, long attemptId, int payloadLength) {
    ByteBuffer block = ByteBuffer.allocate(BlockFormat.HEADER_BYTES + payloadLength);
    BlockFormat.writeHeader(block, 0, attemptId, 0, 0, payloadLength, true);
    for (int offset = BlockFormat.HEADER_BYTES; offset < block.limit(); offset++) {
      block.put(offset, (byte) (attemptId + offset));
    }
    new BlockFormat.Checksummer(new ShuffleKey(applicationId, 0), block).seal(0);
    return block;
  }
}
