package io.faro.server.repair;

import io.faro.core.block.AttemptSet;
import io.faro.core.block.BlockFormat;
import io.faro.core.block.BlockIndex;
import io.faro.core.placement.GroupPlacement;
import io.faro.core.placement.Member;
import io.faro.server.repair.RepairPolicy.Goal;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** The blocks of one index page that still lack copies, and the peers that have them. */
final class CopyTracker {
  private record BlockId(long attemptId, int partition, int sequence) {
    static BlockId of(BlockIndex entries, int index) {
      return new BlockId(
          entries.getAttemptId(index), entries.getPartition(index), entries.getSequence(index));
    }

    static List<BlockId> listAll(ByteBuffer blocks) {
      List<BlockId> ids = new ArrayList<>();
      for (int offset = blocks.position();
          offset < blocks.limit();
          offset += BlockFormat.getBlockLength(blocks, offset)) {
        ids.add(
            new BlockId(
                BlockFormat.getAttemptId(blocks, offset),
                BlockFormat.getPartition(blocks, offset),
                BlockFormat.getSequence(blocks, offset)));
      }
      return ids;
    }
  }

  private record Holders(int entryIndex, List<Member> peers) {}

  private final BlockIndex page;
  private final Goal goal;
  private final Map<BlockId, Holders> holdersByBlock = new LinkedHashMap<>();

  /** Tracks the blocks of {@code page} that may belong to {@code placement}. */
  CopyTracker(BlockIndex page, GroupPlacement placement, Goal goal) {
    this.page = page;
    this.goal = goal;
    for (int index = 0; index < page.size(); index++) {
      if (placement.isUsedBy(page.getAttemptId(index))) {
        holdersByBlock.putIfAbsent(BlockId.of(page, index), new Holders(index, new ArrayList<>()));
      }
    }
  }

  boolean isComplete() {
    return holdersByBlock.isEmpty();
  }

  AttemptSet getIncompleteAttempts() {
    return AttemptSet.of(holdersByBlock.keySet().stream().mapToLong(BlockId::attemptId).toArray());
  }

  /** Returns those of {@code entries} whose blocks still lack copies. */
  BlockIndex filterIncomplete(BlockIndex entries) {
    return filterEntries(entries, index -> holdersByBlock.containsKey(BlockId.of(entries, index)));
  }

  /** Stops tracking the attempts up to {@code maxAttemptId}, which the driver has deleted. */
  void removeAttemptsUpTo(long maxAttemptId) {
    holdersByBlock.keySet().removeIf(block -> block.attemptId <= maxAttemptId);
  }

  /** Returns those of {@code entries} that have the highest attempt id. */
  static BlockIndex filterLastAttempt(BlockIndex entries) {
    long maxAttemptId =
        IntStream.range(0, entries.size()).mapToLong(entries::getAttemptId).max().orElse(0);
    return filterEntries(entries, index -> entries.getAttemptId(index) == maxAttemptId);
  }

  /** Returns those of {@code entries} that are not of {@code attemptId}. */
  static BlockIndex excludeAttempt(BlockIndex entries, long attemptId) {
    return filterEntries(entries, index -> entries.getAttemptId(index) != attemptId);
  }

  private static BlockIndex filterEntries(BlockIndex entries, IntPredicate filter) {
    BlockIndex matches = new BlockIndex();
    IntStream.range(0, entries.size()).filter(filter).forEach(index -> matches.add(entries, index));
    return matches;
  }

  /** Records that {@code peer} lists {@code entries}. */
  void recordCopies(Member peer, BlockIndex entries) {
    for (int index = 0; index < entries.size(); index++) {
      recordCopy(peer, BlockId.of(entries, index));
    }
  }

  /** Records that {@code peer} has stored {@code blocks}. */
  void recordCopies(Member peer, ByteBuffer blocks) {
    BlockId.listAll(blocks).forEach(block -> recordCopy(peer, block));
  }

  /** Stops tracking those of {@code requested} that {@code blocks} lacks; returns whether any. */
  boolean removeOmitted(BlockIndex requested, ByteBuffer blocks) {
    Set<BlockId> fetched = new HashSet<>(BlockId.listAll(blocks));
    boolean omitted = false;
    for (int index = 0; index < requested.size(); index++) {
      BlockId block = BlockId.of(requested, index);
      omitted |= !fetched.contains(block) && holdersByBlock.remove(block) != null;
    }
    return omitted;
  }

  /** Returns the blocks that {@code peer} should get, in batches of about {@code batchBytes}. */
  List<BlockIndex> listMissing(Member peer, int batchBytes) {
    BlockIndex missing = new BlockIndex();
    for (Holders holders : holdersByBlock.values()) {
      if (holders.peers.isEmpty() || completesPair(holders, peer)) {
        missing.add(page, holders.entryIndex);
      }
    }
    return divideIntoBatches(missing, batchBytes);
  }

  /** Returns {@code entries} in batches of about {@code batchBytes}. */
  static List<BlockIndex> divideIntoBatches(BlockIndex entries, int batchBytes) {
    List<BlockIndex> batches = new ArrayList<>();
    long remainingBytes = 0;
    for (int index = 0; index < entries.size(); index++) {
      int blockBytes = BlockFormat.HEADER_BYTES + entries.getPayloadLength(index);
      if (blockBytes > remainingBytes) {
        batches.add(new BlockIndex());
        remainingBytes = batchBytes;
      }
      batches.get(batches.size() - 1).add(entries, index);
      remainingBytes -= blockBytes;
    }
    return batches;
  }

  private void recordCopy(Member peer, BlockId block) {
    Holders holders = holdersByBlock.get(block);
    if (holders == null) {
      return;
    }
    if (goal.copyCount() == 1 || completesPair(holders, peer)) {
      holdersByBlock.remove(block);
    } else if (!holders.peers.contains(peer)) {
      holders.peers.add(peer);
    }
  }

  private boolean completesPair(Holders holders, Member peer) {
    return holders.peers.stream().anyMatch(holder -> goal.separation().test(holder, peer));
  }
}
