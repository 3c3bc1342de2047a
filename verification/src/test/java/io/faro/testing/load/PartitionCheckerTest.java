package io.faro.testing.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

class PartitionCheckerTest {
  private static final int PARTITION = 1;
  private static final int SPLIT_OFFSET = 100;

  private final JobData data = new JobData(JobSpec.ofUniform(7, 3, 2, 6000, 1));
  private final PartitionChecker checker = new PartitionChecker(data, PARTITION, 0, 2);

  @Test
  void acceptsInterleavedMaps() {
    checker.checkChunk(0, getHead(0));
    checker.checkChunk(1, getHead(1));
    checker.checkChunk(1, getTail(1));
    checker.checkChunk(0, getTail(0));

    assertThat(checker.isCorrect()).isTrue();
  }

  @Test
  void rejectsMissingChunk() {
    deliverMap(0);
    checker.checkChunk(1, getHead(1));

    assertThat(checker.isCorrect()).isFalse();
  }

  @Test
  void rejectsDuplicateChunk() {
    deliverMap(0);
    deliverMap(1);
    checker.checkChunk(1, getTail(1));

    assertThat(checker.isCorrect()).isFalse();
    assertThat(checker.getExcessChunkCount()).isEqualTo(1);
  }

  @Test
  void rejectsReorderedChunks() {
    deliverMap(0);
    checker.checkChunk(1, getTail(1));
    checker.checkChunk(1, getHead(1));

    assertThat(checker.isCorrect()).isFalse();
  }

  @Test
  void rejectsBytesOfUncommittedAttempt() {
    deliverMap(0);
    checker.checkChunk(1, data.getChunk(1, PARTITION, false, 0, SPLIT_OFFSET));
    checker.checkChunk(1, getTail(1));

    assertThat(checker.isCorrect()).isFalse();
  }

  @Test
  void rejectsMapOutsideRange() {
    deliverMap(0);
    deliverMap(1);
    deliverMap(2);

    assertThat(checker.isCorrect()).isFalse();
  }

  private void deliverMap(int mapIndex) {
    checker.checkChunk(mapIndex, getHead(mapIndex));
    checker.checkChunk(mapIndex, getTail(mapIndex));
  }

  private ByteBuffer getHead(int mapIndex) {
    return data.getChunk(mapIndex, PARTITION, true, 0, SPLIT_OFFSET);
  }

  private ByteBuffer getTail(int mapIndex) {
    int length = (int) data.getLength(mapIndex, PARTITION) - SPLIT_OFFSET;
    return data.getChunk(mapIndex, PARTITION, true, SPLIT_OFFSET, length);
  }
}
