package io.faro.client.engine;

import io.faro.client.MapWriter;
import io.faro.client.ShuffleSpec;
import java.io.IOException;
import java.util.function.LongConsumer;

/** Encodes one attempt's bytes in passes over its partitions. Not thread-safe. */
public abstract class PartitionEncoder {
  private final LongConsumer sizeListener;
  private int partition;

  /** {@code sizeListener} gets the argument for {@link MapWriter#expectBytes} before each pass. */
  protected PartitionEncoder(LongConsumer sizeListener) {
    this.sizeListener = sizeListener;
  }

  /** Starts a pass of {@code byteCount} bytes. Unless it is the last, the attempt has any size. */
  public final void expectBytes(long byteCount, boolean last) {
    sizeListener.accept(last ? byteCount : Math.max(byteCount, ShuffleSpec.ASSUMED_BYTES_PER_MAP));
  }

  public final void startPartition(int newPartition) {
    partition = newPartition;
  }

  protected final int getPartition() {
    return partition;
  }

  /** Appends bytes to the started partition. */
  public abstract void append(byte[] source, int offset, int length) throws IOException;

  /** Emits the rest of what was appended. If {@code last}, the partition is not started again. */
  public abstract void finishPartition(boolean last) throws IOException;
}
