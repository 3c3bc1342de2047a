package io.faro.client.internal.read;

import static java.util.Objects.requireNonNull;

import io.faro.client.ReadRequest;
import io.faro.core.Hashing;
import io.faro.core.Limits;
import io.faro.core.block.BlockFormat;
import io.faro.core.block.BlockIndex;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What one read knows of each block, in primitive arrays. It removes duplicates and proves
 * completeness: a stream is complete when the blocks from sequence 0 to its flagged last one are
 * all located, and no other is known. Not thread-safe.
 */
final class BlockTable {
  // The states of a block. A failed fetch returns it to MISSING.
  private static final byte MISSING = 0;
  private static final byte LOCATED = 1;
  private static final byte FETCHING = 2;
  private static final byte LOADED = 3;
  private static final byte DELIVERED = 4;

  private static final int UNKNOWN = Integer.MAX_VALUE;

  private final ReadRequest request;

  // Indexed by stream.
  private final int[] firstBlocks;
  private final int[] lastSequences;
  private final int[] maxSequences;
  private final int[] locatedCounts;

  // Indexed by block.
  private int[] streams;
  private int[] sequences;
  private int[] payloadLengths;
  private int[] serverIds;
  private long[] runIds;
  private byte[] states;
  private @Nullable ReceivedBlocks[] payloads;

  /** For a loaded block its offset in its payload; before that, the rank of its index entry. */
  private int[] positions;

  /** The blocks with a sequence above 0, by stream and sequence. */
  private final Long2IntOpenHashMap laterBlocks = new Long2IntOpenHashMap(0);

  /** Hashes of the locations whose server did not return the block. */
  private final LongOpenHashSet omittedLocations = new LongOpenHashSet(0);

  /**
   * By block, the hashes of the locations from which it arrived corrupt, perhaps only in transit.
   */
  private final Map<Integer, LongSet> corruptLocationsByBlock = new HashMap<>();

  private int blockCount;
  private int entryCount;
  private int incompleteStreamCount;
  private long duplicateCount;
  private long receivedBytes;

  BlockTable(ReadRequest request) {
    int streamCount = request.getStreamCount();
    this.request = request;
    this.incompleteStreamCount = streamCount;
    firstBlocks = new int[streamCount];
    lastSequences = new int[streamCount];
    maxSequences = new int[streamCount];
    locatedCounts = new int[streamCount];
    Arrays.fill(firstBlocks, -1);
    Arrays.fill(lastSequences, UNKNOWN);
    laterBlocks.defaultReturnValue(-1);
    streams = new int[streamCount];
    sequences = new int[streamCount];
    payloadLengths = new int[streamCount];
    serverIds = new int[streamCount];
    runIds = new long[streamCount];
    states = new byte[streamCount];
    payloads = new ReceivedBlocks[streamCount];
    positions = new int[streamCount];
  }

  ReadRequest getRequest() {
    return request;
  }

  boolean isComplete() {
    return incompleteStreamCount == 0;
  }

  boolean isComplete(int stream) {
    return maxSequences[stream] == lastSequences[stream]
        && locatedCounts[stream] == lastSequences[stream] + 1;
  }

  boolean hasLocatedBlocks(int stream) {
    return locatedCounts[stream] > 0;
  }

  int[] listIncompleteStreams() {
    return IntStream.range(0, firstBlocks.length).filter(stream -> !isComplete(stream)).toArray();
  }

  long getDuplicateCount() {
    return duplicateCount;
  }

  long getReceivedBytes() {
    return receivedBytes;
  }

  /** Records where {@code serverId} holds blocks. Entries of other streams are ignored. */
  void addLocations(int serverId, BlockIndex entries) {
    receivedBytes += (long) entries.size() * BlockIndex.ENTRY_BYTES;
    for (int index = 0; index < entries.size(); index++) {
      int block = findOrAddBlock(entries, index);
      long runId = entries.getRunId(index);
      if (block < 0) {
        continue;
      }
      if (states[block] != MISSING) {
        duplicateCount++;
      } else if (!isRejected(block, serverId, runId)) {
        serverIds[block] = serverId;
        runIds[block] = runId;
        positions[block] = entryCount++;
        setState(block, LOCATED);
      }
    }
  }

  /**
   * Keeps the expected blocks of {@code payload} that are not yet loaded, and takes its ownership.
   */
  void addBlocks(ReceivedBlocks payload) {
    receivedBytes += payload.view.limit();
    for (int index = 0; index < payload.validBlocks.size(); index++) {
      int block = findOrAddBlock(payload.validBlocks, index);
      if (block >= 0 && states[block] >= LOADED) {
        duplicateCount++;
      } else if (block >= 0) {
        payloads[block] = payload;
        positions[block] = (int) payload.validBlocks.getRunId(index);
        payload.heldBlockCount++;
        setState(block, LOADED);
      }
    }
    if (payload.heldBlockCount == 0) {
      payload.buffer.release();
    }
  }

  /** Returns every block in delivery order. The table must be complete. */
  int[] listBlocksInOrder() {
    int[] blocks = new int[blockCount];
    int count = 0;
    for (int stream = 0; stream < firstBlocks.length; stream++) {
      for (int sequence = 0; sequence <= lastSequences[stream]; sequence++) {
        blocks[count++] = findBlock(stream, sequence);
      }
    }
    return blocks;
  }

  int getStream(int block) {
    return streams[block];
  }

  int getBlockLength(int block) {
    return BlockFormat.HEADER_BYTES + payloadLengths[block];
  }

  int getServerId(int block) {
    return serverIds[block];
  }

  boolean isLoaded(int block) {
    return states[block] == LOADED;
  }

  boolean isFetching(int block) {
    return states[block] == FETCHING;
  }

  /** Marks a located block as being fetched, and returns false for a block in any other state. */
  boolean tryStartFetch(int block) {
    if (states[block] != LOCATED) {
      return false;
    }
    states[block] = FETCHING;
    return true;
  }

  /** Returns the entries of {@code blocks} in the order in which their server listed them. */
  BlockIndex toIndex(int[] blocks) {
    long[] keys = new long[blocks.length];
    Arrays.setAll(keys, index -> (long) positions[blocks[index]] << Integer.SIZE | blocks[index]);
    Arrays.sort(keys);
    BlockIndex entries = new BlockIndex();
    for (long key : keys) {
      int block = (int) key;
      int stream = streams[block];
      entries.add(
          runIds[block],
          request.getAttemptId(stream),
          request.getPartition(stream),
          sequences[block],
          payloadLengths[block],
          sequences[block] == lastSequences[stream]);
    }
    return entries;
  }

  /** Forgets the location of a block that its fetch did not yield, and ignores it until cleared. */
  void rejectLocation(int block, boolean corrupt) {
    LongSet locations =
        corrupt
            ? corruptLocationsByBlock.computeIfAbsent(block, key -> new LongOpenHashSet(2))
            : omittedLocations;
    locations.add(hashLocation(block, serverIds[block], runIds[block]));
    setState(block, MISSING);
  }

  /** Returns whether a missing block may be intact on a server from which it arrived corrupt. */
  boolean hasCorruptLocations() {
    return corruptLocationsByBlock.keySet().stream().anyMatch(block -> states[block] == MISSING);
  }

  void clearCorruptLocations() {
    corruptLocationsByBlock.clear();
  }

  void clearOmittedLocations() {
    omittedLocations.clear();
  }

  /** Forgets the locations of the blocks of a failed fetch, and all others on its server. */
  void dropLocations(int serverId, int[] fetchedBlocks) {
    Arrays.stream(fetchedBlocks)
        .filter(this::isFetching)
        .forEach(block -> setState(block, MISSING));
    for (int block = 0; block < blockCount; block++) {
      if (states[block] == LOCATED && serverIds[block] == serverId) {
        setState(block, MISSING);
      }
    }
  }

  /** Moves a loaded block to {@code batch}. */
  void deliver(int block, LoadedBatch batch) {
    batch.addBlock(requireNonNull(payloads[block]), positions[block]);
    states[block] = DELIVERED;
    releasePayload(block);
  }

  void releasePayloads() {
    for (int block = 0; block < blockCount; block++) {
      releasePayload(block);
    }
  }

  private void releasePayload(int block) {
    ReceivedBlocks payload = payloads[block];
    payloads[block] = null;
    if (payload != null && --payload.heldBlockCount == 0) {
      payload.buffer.release();
    }
  }

  /**
   * Returns -1 for a block that is not expected, or that contradicts what is known of it. So a
   * wrong index entry can fail a read, but never shorten it.
   */
  private int findOrAddBlock(BlockIndex entries, int index) {
    int stream = request.findStream(entries.getAttemptId(index), entries.getPartition(index));
    int sequence = entries.getSequence(index);
    int payloadLength = entries.getPayloadLength(index);
    boolean last = entries.isLast(index);
    if (stream < 0
        || sequence < 0
        || sequence == UNKNOWN
        || payloadLength > Limits.MAX_BLOCK_PAYLOAD_BYTES) {
      return -1;
    }
    int block = findBlock(stream, sequence);
    if (block >= 0) {
      return payloadLengths[block] == payloadLength && last == (sequence == lastSequences[stream])
          ? block
          : -1;
    }
    block = blockCount++;
    if (block == states.length) {
      growBlockArrays();
    }
    streams[block] = stream;
    sequences[block] = sequence;
    payloadLengths[block] = payloadLength;
    if (sequence == 0) {
      firstBlocks[stream] = block;
    } else {
      laterBlocks.put((long) stream << Integer.SIZE | sequence, block);
    }
    incompleteStreamCount += isComplete(stream) ? 1 : 0;
    maxSequences[stream] = Math.max(maxSequences[stream], sequence);
    if (last) {
      lastSequences[stream] = Math.min(lastSequences[stream], sequence);
    }
    return block;
  }

  private int findBlock(int stream, int sequence) {
    return sequence == 0
        ? firstBlocks[stream]
        : laterBlocks.get((long) stream << Integer.SIZE | sequence);
  }

  private void setState(int block, byte state) {
    int stream = streams[block];
    incompleteStreamCount += isComplete(stream) ? 1 : 0;
    locatedCounts[stream] += (state == MISSING ? 0 : 1) - (states[block] == MISSING ? 0 : 1);
    states[block] = state;
    incompleteStreamCount -= isComplete(stream) ? 1 : 0;
  }

  private void growBlockArrays() {
    int capacity = Math.multiplyExact(2, states.length);
    streams = Arrays.copyOf(streams, capacity);
    sequences = Arrays.copyOf(sequences, capacity);
    payloadLengths = Arrays.copyOf(payloadLengths, capacity);
    serverIds = Arrays.copyOf(serverIds, capacity);
    runIds = Arrays.copyOf(runIds, capacity);
    states = Arrays.copyOf(states, capacity);
    payloads = Arrays.copyOf(payloads, capacity);
    positions = Arrays.copyOf(positions, capacity);
  }

  private boolean isRejected(int block, int serverId, long runId) {
    if (omittedLocations.isEmpty() && corruptLocationsByBlock.isEmpty()) {
      return false;
    }
    long location = hashLocation(block, serverId, runId);
    return omittedLocations.contains(location)
        || corruptLocationsByBlock.getOrDefault(block, LongSet.of()).contains(location);
  }

  private static long hashLocation(int block, int serverId, long runId) {
    return Hashing.combine(Hashing.combine(runId, serverId), block);
  }
}
