package io.faro.server.repair;

import io.faro.core.block.AttemptSet;
import io.faro.core.block.BlockFormat;
import io.faro.core.block.BlockIndex;
import io.faro.core.placement.GroupPlacement;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The blocks of one index page that still lack copies, and the domains that have them. */
final class CopyTracker {
  private record BlockId(long attemptId, int partition, int sequence) {
    static BlockId of(BlockIndex entries, int index) {
      return new BlockId(
          entries.getAttemptId(index), entries.getPartition(index), entries.getSequence(index));
    }
  }

  private record Holders(int entryIndex, List<Integer> domains) {}

  private final BlockIndex page;
  private final int copyCount;
  private final Map<BlockId, Holders> holdersByBlock = new LinkedHashMap<>();

  /** Tracks the blocks of {@code page} that may belong to {@code placement}. */
  CopyTracker(BlockIndex page, GroupPlacement placement, int copyCount) {
    this.page = page;
    this.copyCount = copyCount;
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
    BlockIndex incomplete = new BlockIndex();
    for (int index = 0; index < entries.size(); index++) {
      if (holdersByBlock.containsKey(BlockId.of(entries, index))) {
        incomplete.add(entries, index);
      }
    }
    return incomplete;
  }

  /** Records that a server of {@code domain} lists {@code entries}. */
  void recordCopies(int domain, BlockIndex entries) {
    for (int index = 0; index < entries.size(); index++) {
      recordCopy(domain, BlockId.of(entries, index));
    }
  }

  /** Records that a server of {@code domain} has stored {@code blocks}. */
  void recordCopies(int domain, ByteBuffer blocks) {
    for (int offset = blocks.position();
        offset < blocks.limit();
        offset += BlockFormat.getBlockLength(blocks, offset)) {
      recordCopy(
          domain,
          new BlockId(
              BlockFormat.getAttemptId(blocks, offset),
              BlockFormat.getPartition(blocks, offset),
              BlockFormat.getSequence(blocks, offset)));
    }
  }

  /** Returns the blocks that {@code domain} should get, in batches of about {@code batchBytes}. */
  List<BlockIndex> listMissing(int domain, int batchBytes) {
    List<BlockIndex> batches = new ArrayList<>();
    long remainingBytes = 0;
    for (Holders holders : holdersByBlock.values()) {
      if (!holders.domains.contains(domain)) {
        int blockBytes = BlockFormat.HEADER_BYTES + page.getPayloadLength(holders.entryIndex);
        if (blockBytes > remainingBytes) {
          batches.add(new BlockIndex());
          remainingBytes = batchBytes;
        }
        batches.get(batches.size() - 1).add(page, holders.entryIndex);
        remainingBytes -= blockBytes;
      }
    }
    return batches;
  }

  private void recordCopy(int domain, BlockId block) {
    Holders holders = holdersByBlock.get(block);
    if (holders != null && !holders.domains.contains(domain)) {
      holders.domains.add(domain);
      if (holders.domains.size() >= copyCount) {
        holdersByBlock.remove(block);
      }
    }
  }
}
