package io.faro.client.engine;

import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;

/**
 * Collects the bytes of all partitions in arrival order, and emits them sorted by partition when it
 * is full. It can emit in the middle of a record, so a record's size does not affect its own.
 */
public final class PartitionedBuffer extends OutputStream {
  private static final int PAGE_SHIFT = 15;
  private static final int PAGE_BYTES = 1 << PAGE_SHIFT;

  /** A segment's partition and end offset in arrays that grow by doubling, and its sorted entry. */
  private static final int SEGMENT_BYTES = 24;

  private static final int MIN_SEGMENT_COUNT = 64;
  private static final int PREFETCHED_SEGMENT_COUNT = 128;

  /** The unit of memory reservations. The first is not reserved, so every task makes progress. */
  private static final int RESERVATION_BYTES = 1 << 20;

  private final PartitionEncoder encoder;
  private final LongConsumer drainTimer;
  private final int maxBytes;
  private final LongPredicate memoryReserver;

  private final List<byte[]> pages = new ArrayList<>();
  private int capacityBytes = RESERVATION_BYTES;
  private int dataBytes;
  private int partition;
  private long drainCount;

  @SuppressWarnings("UnusedVariable") // It keeps the compiler from removing the prefetching loads.
  private int prefetchedSum;

  // A segment is a range of bytes that belongs to one partition.
  private int[] segmentPartitions = new int[MIN_SEGMENT_COUNT];
  private int[] segmentEnds = new int[MIN_SEGMENT_COUNT];
  private long[] sortedSegments = new long[0];
  private int segmentCount;
  private final int[] partitionOffsets;

  /**
   * Creates an empty buffer.
   *
   * @param drainTimer receives the nanoseconds that each drain took
   * @param memoryReserver reserves the given byte count, or returns false
   */
  public PartitionedBuffer(
      PartitionEncoder encoder,
      LongConsumer drainTimer,
      int partitionCount,
      int maxBytes,
      LongPredicate memoryReserver) {
    this.encoder = encoder;
    this.drainTimer = drainTimer;
    this.maxBytes = maxBytes;
    this.memoryReserver = memoryReserver;
    this.partitionOffsets = new int[partitionCount];
  }

  /** Selects the partition of the following writes. */
  public void selectPartition(int newPartition) {
    partition = newPartition;
  }

  public long getDrainCount() {
    return drainCount;
  }

  /** Returns the size of the pages and segment arrays, which stay allocated after a drain. */
  public long getAllocatedBytes() {
    return (long) pages.size() * PAGE_BYTES
        + 2L * Integer.BYTES * segmentEnds.length
        + (long) Long.BYTES * sortedSegments.length;
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] source, int offset, int length) throws IOException {
    for (int end = offset + length; offset < end; ) {
      if (dataBytes + segmentCount * SEGMENT_BYTES >= capacityBytes) {
        growOrDrain();
      }
      if (dataBytes >> PAGE_SHIFT == pages.size()) {
        pages.add(new byte[PAGE_BYTES]);
        trimToCapacity();
      }
      int pageOffset = dataBytes & (PAGE_BYTES - 1);
      int count = Math.min(end - offset, PAGE_BYTES - pageOffset);
      System.arraycopy(source, offset, pages.get(dataBytes >> PAGE_SHIFT), pageOffset, count);
      offset += count;
      dataBytes += count;
      extendSegment();
    }
  }

  /**
   * Appends {@code length} bytes that the caller then fills, and returns their offset in {@link
   * #getLastPage}. If they do not fit in that page, it returns -1, and the caller writes them.
   */
  public int tryAppendInPlace(int length) {
    int pageOffset = dataBytes & (PAGE_BYTES - 1);
    if (pageOffset == 0
        || length > PAGE_BYTES - pageOffset
        || dataBytes + segmentCount * SEGMENT_BYTES >= capacityBytes) {
      return -1;
    }
    dataBytes += length;
    extendSegment();
    return pageOffset;
  }

  public byte[] getLastPage() {
    return pages.get((dataBytes - 1) >> PAGE_SHIFT);
  }

  private void growOrDrain() throws IOException {
    if (capacityBytes < maxBytes && memoryReserver.test(RESERVATION_BYTES)) {
      capacityBytes += RESERVATION_BYTES;
    } else {
      drain(false);
    }
  }

  private void extendSegment() {
    if (segmentCount == 0 || segmentPartitions[segmentCount - 1] != partition) {
      if (segmentCount == segmentEnds.length) {
        segmentPartitions = Arrays.copyOf(segmentPartitions, 2 * segmentCount);
        segmentEnds = Arrays.copyOf(segmentEnds, 2 * segmentCount);
        trimToCapacity();
      }
      segmentPartitions[segmentCount++] = partition;
    }
    segmentEnds[segmentCount - 1] = dataBytes;
  }

  /** Drops what an earlier fill with other record sizes has left, if the total is too large. */
  private void trimToCapacity() {
    if (getAllocatedBytes() <= capacityBytes + PAGE_BYTES) {
      return;
    }
    pages.subList(Math.min(pages.size(), (dataBytes >> PAGE_SHIFT) + 1), pages.size()).clear();
    int maxLength = Math.max(MIN_SEGMENT_COUNT, 2 * segmentCount);
    if (segmentEnds.length > maxLength) {
      segmentPartitions = Arrays.copyOf(segmentPartitions, maxLength);
      segmentEnds = Arrays.copyOf(segmentEnds, maxLength);
    }
    if (sortedSegments.length > segmentCount) {
      sortedSegments = new long[0];
    }
  }

  /**
   * Emits the content.
   *
   * @param last whether nothing will be written afterwards
   */
  public void drain(boolean last) throws IOException {
    long startNanos = System.nanoTime();
    encoder.expectBytes(dataBytes, last);
    sortSegments();
    // Attempts start at different partitions, so that they do not push to the same servers at once.
    int startIndex = ThreadLocalRandom.current().nextInt(Math.max(1, partitionOffsets.length));
    for (int count = 0; count < partitionOffsets.length; count++) {
      int index = (startIndex + count) % partitionOffsets.length;
      int segment = index == 0 ? 0 : partitionOffsets[index - 1];
      if (segment < partitionOffsets[index]) {
        encoder.startPartition(index);
        for (; segment < partitionOffsets[index]; segment += PREFETCHED_SEGMENT_COUNT) {
          emitSegments(
              segment, Math.min(segment + PREFETCHED_SEGMENT_COUNT, partitionOffsets[index]));
        }
        encoder.finishPartition(last);
      }
    }
    dataBytes = 0;
    segmentCount = 0;
    drainCount++;
    drainTimer.accept(System.nanoTime() - startNanos);
  }

  /** Drops the arrays and any content. The caller frees all that was reserved. */
  public void shrink() {
    dataBytes = 0;
    segmentCount = 0;
    pages.clear();
    segmentPartitions = new int[MIN_SEGMENT_COUNT];
    segmentEnds = new int[MIN_SEGMENT_COUNT];
    sortedSegments = new long[0];
    capacityBytes = RESERVATION_BYTES;
  }

  /** A counting sort. Afterwards, each partition's offset is the end of its sorted segments. */
  private void sortSegments() {
    Arrays.fill(partitionOffsets, 0);
    for (int segment = 0; segment < segmentCount; segment++) {
      partitionOffsets[segmentPartitions[segment]]++;
    }
    for (int index = 0, offset = 0; index < partitionOffsets.length; index++) {
      int count = partitionOffsets[index];
      partitionOffsets[index] = offset;
      offset += count;
    }
    if (sortedSegments.length < segmentCount) {
      sortedSegments = new long[segmentCount];
      trimToCapacity();
    }
    long start = 0;
    for (int segment = 0; segment < segmentCount; segment++) {
      int end = segmentEnds[segment];
      sortedSegments[partitionOffsets[segmentPartitions[segment]]++] = start << 32 | end;
      start = end;
    }
  }

  /** A loop of loads alone has many cache misses in flight, and a loop of copies only a few. */
  private void emitSegments(int first, int end) throws IOException {
    int sum = 0;
    for (int segment = first; segment < end; segment++) {
      long range = sortedSegments[segment];
      sum += getByte((int) (range >> 32)) + getByte((int) range - 1);
    }
    prefetchedSum = sum;
    for (int segment = first; segment < end; segment++) {
      emitRange((int) (sortedSegments[segment] >> 32), (int) sortedSegments[segment]);
    }
  }

  private byte getByte(int offset) {
    return pages.get(offset >> PAGE_SHIFT)[offset & (PAGE_BYTES - 1)];
  }

  private void emitRange(int start, int end) throws IOException {
    while (start < end) {
      int pageOffset = start & (PAGE_BYTES - 1);
      int count = Math.min(end - start, PAGE_BYTES - pageOffset);
      encoder.append(pages.get(start >> PAGE_SHIFT), pageOffset, count);
      start += count;
    }
  }
}
