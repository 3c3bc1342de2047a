package io.faro.client.internal.read;

import io.faro.client.ReadRequest;
import io.faro.core.Limits;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Where the blocks of one read are: for each stream, a sorted list of disjoint ranges of sequences.
 * It removes duplicates and proves completeness. A stream is complete when its ranges cover
 * sequence 0 to its flagged last block, and no later block is known. So a wrong index entry can
 * fail a read, but never shorten it. Not thread-safe.
 */
final class RangeTable {
  /** The source of blocks that have arrived or are being fetched. Other sources are server ids. */
  static final int TAKEN = 0;

  static final int NO_RANGE = -1;

  private static final int UNKNOWN = Integer.MAX_VALUE;

  // The columns of a range. A part of a range keeps the whole range's byte count, as an upper
  // bound.
  private static final int START = 0;
  private static final int END = 1;
  private static final int BYTE_COUNT = 2;
  private static final int SOURCE = 3;
  private static final int NEXT = 4;
  private static final int ROW_LENGTH = 5;

  /** Receives the sequences from {@code start} to {@code end}, exclusive, of one stream. */
  interface RangeConsumer {
    void accept(int start, int end, int byteCount, int serverId);
  }

  private final ReadRequest request;
  private final int maxRangeBytes;

  // Indexed by stream.
  private final int[] firstRanges;
  private final int[] blockCounts;
  private final int[] minBlockCounts;
  private final int[] locatedCounts;

  /** For each stream, the range from which a search for a later sequence starts. */
  private final int[] recentRanges;

  /** A range is the offset of its row. */
  private final IntArrayList rows;

  private int freeRange = NO_RANGE;
  private int incompleteStreamCount;

  /** Whether the table has been complete, which fixes each stream's block count. */
  private boolean proved;

  private long duplicateCount;

  /** Creates a table that joins adjacent ranges of one source up to {@code maxRangeBytes}. */
  RangeTable(ReadRequest request, int maxRangeBytes) {
    int streamCount = request.getStreamCount();
    this.request = request;
    this.maxRangeBytes = maxRangeBytes;
    this.incompleteStreamCount = streamCount;
    firstRanges = new int[streamCount];
    blockCounts = new int[streamCount];
    minBlockCounts = new int[streamCount];
    locatedCounts = new int[streamCount];
    recentRanges = new int[streamCount];
    rows = new IntArrayList(streamCount * ROW_LENGTH);
    Arrays.fill(firstRanges, NO_RANGE);
    Arrays.fill(recentRanges, NO_RANGE);
    Arrays.fill(blockCounts, UNKNOWN);
  }

  ReadRequest getRequest() {
    return request;
  }

  int getMaxRangeBytes() {
    return maxRangeBytes;
  }

  boolean isComplete() {
    return incompleteStreamCount == 0;
  }

  boolean hasBeenComplete() {
    return proved;
  }

  boolean isComplete(int stream) {
    return locatedCounts[stream] == blockCounts[stream]
        && minBlockCounts[stream] == blockCounts[stream];
  }

  boolean hasLocatedBlocks(int stream) {
    return locatedCounts[stream] > 0;
  }

  int[] listIncompleteStreams() {
    return IntStream.range(0, firstRanges.length).filter(stream -> !isComplete(stream)).toArray();
  }

  /** Returns the block count of a stream that is or was complete. */
  int getBlockCount(int stream) {
    return blockCounts[stream];
  }

  /** Returns how many blocks were added although they had a source. */
  long getDuplicateCount() {
    return duplicateCount;
  }

  /** Returns the range that contains {@code sequence}, or {@link #NO_RANGE}. */
  int findRange(int stream, int sequence) {
    int range = getNext(stream, findPrevious(stream, sequence));
    return range != NO_RANGE && get(range, START) <= sequence ? range : NO_RANGE;
  }

  int getEnd(int range) {
    return get(range, END);
  }

  int getByteCount(int range) {
    return get(range, BYTE_COUNT);
  }

  /**
   * Gives {@code source} to those of the sequences that have none.
   *
   * @param last whether the block before {@code end} ends the stream
   */
  void add(int stream, int start, int end, boolean last, int byteCount, int source) {
    if (proved && (end > blockCounts[stream] || last != (end == blockCounts[stream]))) {
      return;
    }
    incompleteStreamCount += isComplete(stream) ? 1 : 0;
    minBlockCounts[stream] = Math.max(minBlockCounts[stream], last ? end : end + 1);
    blockCounts[stream] = Math.min(blockCounts[stream], last ? end : UNKNOWN);
    int previous = findPrevious(stream, start);
    for (int sequence = start; sequence < end; sequence = get(previous, END)) {
      int next = getNext(stream, previous);
      if (next != NO_RANGE && get(next, START) <= sequence) {
        duplicateCount += Math.min(end, get(next, END)) - sequence;
        previous = next;
      } else {
        int gapEnd = next == NO_RANGE ? end : Math.min(end, get(next, START));
        locatedCounts[stream] += gapEnd - sequence;
        previous = joinOrInsert(stream, previous, sequence, gapEnd, byteCount, source);
      }
    }
    recentRanges[stream] = previous;
    incompleteStreamCount -= isComplete(stream) ? 1 : 0;
    proved |= isComplete();
  }

  /** Marks the sequences that have a server as {@link #TAKEN}, and passes them to the consumer. */
  void take(int stream, int start, int end, RangeConsumer consumer) {
    for (int range = getNext(stream, isolate(stream, start, end));
        range != NO_RANGE && get(range, START) < end;
        range = get(range, NEXT)) {
      int source = get(range, SOURCE);
      if (source != TAKEN) {
        set(range, SOURCE, TAKEN);
        consumer.accept(get(range, START), get(range, END), get(range, BYTE_COUNT), source);
      }
    }
  }

  /** Forgets the source of the sequences. */
  void remove(int stream, int start, int end) {
    int previous = isolate(stream, start, end);
    for (int range = getNext(stream, previous);
        range != NO_RANGE && get(range, START) < end;
        range = getNext(stream, previous)) {
      removeAfter(stream, previous);
    }
  }

  /** Forgets the ranges on {@code serverId} that are not taken. */
  void removeServer(int serverId) {
    removeSources(source -> source == serverId);
  }

  /** Forgets all ranges that are not taken. */
  void removeAllServers() {
    removeSources(source -> source != TAKEN);
  }

  private void removeSources(IntPredicate filter) {
    for (int stream = 0; stream < firstRanges.length; stream++) {
      int previous = NO_RANGE;
      for (int range = firstRanges[stream]; range != NO_RANGE; range = getNext(stream, previous)) {
        if (filter.test(get(range, SOURCE))) {
          removeAfter(stream, previous);
        } else {
          previous = range;
        }
      }
    }
  }

  /** Returns the last range that ends at or before {@code sequence}, or {@link #NO_RANGE}. */
  private int findPrevious(int stream, int sequence) {
    int previous = recentRanges[stream];
    if (previous != NO_RANGE && get(previous, END) > sequence) {
      previous = NO_RANGE;
    }
    for (int next = getNext(stream, previous);
        next != NO_RANGE && get(next, END) <= sequence;
        next = get(next, NEXT)) {
      previous = next;
    }
    recentRanges[stream] = previous;
    return previous;
  }

  /** Splits the ranges that cross {@code start} or {@code end}, and returns the one before them. */
  private int isolate(int stream, int start, int end) {
    splitAt(stream, start);
    int previous = findPrevious(stream, start);
    splitAt(stream, end);
    recentRanges[stream] = previous;
    return previous;
  }

  private void splitAt(int stream, int sequence) {
    int range = findRange(stream, sequence);
    if (range != NO_RANGE && get(range, START) < sequence) {
      insertAfter(
          stream, range, sequence, get(range, END), get(range, BYTE_COUNT), get(range, SOURCE));
      set(range, END, sequence);
    }
  }

  private int joinOrInsert(
      int stream, int previous, int start, int end, int byteCount, int source) {
    if (previous == NO_RANGE
        || get(previous, END) != start
        || get(previous, SOURCE) != source
        || get(previous, BYTE_COUNT) + byteCount > maxRangeBytes
        || end - get(previous, START) > Limits.MAX_FETCH_BLOCKS) {
      return insertAfter(stream, previous, start, end, byteCount, source);
    }
    set(previous, END, end);
    set(previous, BYTE_COUNT, get(previous, BYTE_COUNT) + byteCount);
    return previous;
  }

  private int insertAfter(int stream, int previous, int start, int end, int byteCount, int source) {
    int range = freeRange;
    if (range == NO_RANGE) {
      range = rows.size();
      for (int column = 0; column < ROW_LENGTH; column++) {
        rows.add(0);
      }
    } else {
      freeRange = get(range, NEXT);
    }
    set(range, START, start);
    set(range, END, end);
    set(range, BYTE_COUNT, byteCount);
    set(range, SOURCE, source);
    set(range, NEXT, getNext(stream, previous));
    setNext(stream, previous, range);
    return range;
  }

  private void removeAfter(int stream, int previous) {
    int range = getNext(stream, previous);
    incompleteStreamCount += isComplete(stream) ? 1 : 0;
    locatedCounts[stream] -= get(range, END) - get(range, START);
    setNext(stream, previous, get(range, NEXT));
    set(range, NEXT, freeRange);
    freeRange = range;
    recentRanges[stream] = previous;
  }

  private int getNext(int stream, int previous) {
    return previous == NO_RANGE ? firstRanges[stream] : get(previous, NEXT);
  }

  private void setNext(int stream, int previous, int next) {
    if (previous == NO_RANGE) {
      firstRanges[stream] = next;
    } else {
      set(previous, NEXT, next);
    }
  }

  private int get(int range, int column) {
    return rows.getInt(range + column);
  }

  private void set(int range, int column, int value) {
    rows.set(range + column, value);
  }
}
