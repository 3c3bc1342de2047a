package io.faro.core.block;

import static org.assertj.core.api.Assertions.assertThat;

import io.faro.core.ShuffleKey;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;

class BlockFormatTest {
  private static final ShuffleKey SHUFFLE = new ShuffleKey(7, 3);

  @Test
  void encodesFormatVersion1() {
    assertThat(HexFormat.of().formatHex(newBlock().array()))
        .isEqualTo("f23c8c9180000002000000000000000900000005000000010102");
    BlockIndex index = new BlockIndex();
    index.add(1, 2, 3, 4, 5, true);
    assertThat(index.encode())
        .isEqualTo(
            ByteBuffer.wrap(
                HexFormat.of()
                    .parseHex("00000000000000010000000000000002000000030000000480000005")));
  }

  @Test
  void detectsEveryFlippedBitAndTruncation() {
    ByteBuffer block = newBlock();
    BlockFormat.Checksummer checksummer = new BlockFormat.Checksummer(SHUFFLE, block);
    assertThat(checksummer.isValid(0, block.capacity())).isTrue();
    for (int offset = 0; offset < block.capacity(); offset++) {
      assertThat(checksummer.isValid(0, offset)).isFalse();
      byte original = block.get(offset);
      for (int bit = 0; bit < 8; bit++) {
        block.put(offset, (byte) (original ^ (1 << bit)));
        assertThat(checksummer.isValid(0, block.capacity())).isFalse();
      }
      block.put(offset, original);
    }
  }

  @Test
  void rejectsABlockOfAnotherShuffleOrApplication() {
    ByteBuffer block = newBlock();
    for (ShuffleKey other : new ShuffleKey[] {new ShuffleKey(7, 4), new ShuffleKey(8, 3)}) {
      assertThat(new BlockFormat.Checksummer(other, block).isValid(0, block.capacity())).isFalse();
    }
  }

  private static ByteBuffer newBlock() {
    ByteBuffer block = ByteBuffer.allocate(BlockFormat.HEADER_BYTES + 2);
    BlockFormat.writeHeader(block, 0, 9, 5, 1, 2, true);
    block.putShort(BlockFormat.HEADER_BYTES, (short) 0x0102);
    new BlockFormat.Checksummer(SHUFFLE, block).seal(0);
    return block;
  }
}
