package io.faro.storage.handoff;

import io.faro.core.block.BlockFormat;
import io.faro.storage.catalog.Run;
import io.faro.storage.format.CorruptDataException;
import io.faro.storage.format.IndexChunkDecoder;
import io.faro.storage.format.IndexDirectory;
import io.faro.storage.format.RunSummary;
import io.faro.storage.memory.PagedBytes;
import java.nio.ByteBuffer;

/**
 * Checks inherited pages against a run's descriptor from the checkpoint, and trusts nothing in
 * them. The descriptor's checksum covers the index, the index names each block, and each block has
 * its own checksum. Not thread-safe.
 */
final class RunVerifier {
  private ByteBuffer block = ByteBuffer.allocate(0);

  /** Returns the offset of the block locations, which follow the blocks and the index. */
  static int getLocationsOffset(Run run) {
    return (run.getSummary().dataBytes() + run.getIndexBytes() + Long.BYTES - 1) & -Long.BYTES;
  }

  /** Throws unless every byte that a read of {@code run} takes from {@code pages} is right. */
  void verify(Run run, PagedBytes pages) throws CorruptDataException {
    RunSummary summary = run.getSummary();
    int locationsOffset = getLocationsOffset(run);
    if (pages.getAllocatedBytes() < locationsOffset + (long) Long.BYTES * summary.blockCount()) {
      throw new CorruptDataException("its pages are too few");
    }
    byte[] index = new byte[run.getIndexBytes()];
    pages.read(summary.dataBytes(), ByteBuffer.wrap(index), 0, index.length);
    IndexDirectory directory = new IndexDirectory(index, summary.blockCount());
    directory.verify(run.getDirectoryChecksum(), index.length);
    IndexChunkDecoder entry = new IndexChunkDecoder(directory, summary);
    BlockFormat.Checksummer checksummer = newChecksummer(run);
    for (int chunk = 0; chunk < directory.getChunkCount(); chunk++) {
      entry.open(chunk, index, directory.getStart(chunk));
      while (entry.next()) {
        int length = entry.getBlockLength();
        if (length > block.capacity()) {
          block = ByteBuffer.allocate(2 * length);
          checksummer = newChecksummer(run);
        }
        long location = pages.getLong(locationsOffset + entry.getEntryIndex() * Long.BYTES);
        long offset = location >>> Integer.SIZE;
        if ((int) location != length || offset > summary.dataBytes() - length) {
          throw new CorruptDataException(
              "entry " + entry.getEntryIndex() + " has a wrong location");
        }
        pages.read((int) offset, block, 0, length);
        if (!matchesHeader(entry) || !checksummer.isValid(0, length)) {
          throw new CorruptDataException(
              "the block of entry " + entry.getEntryIndex() + " is corrupt");
        }
      }
    }
  }

  private BlockFormat.Checksummer newChecksummer(Run run) {
    return new BlockFormat.Checksummer(run.getGroup().shuffle.key, block);
  }

  private boolean matchesHeader(IndexChunkDecoder entry) {
    return BlockFormat.getBlockLength(block, 0) == entry.getBlockLength()
        && BlockFormat.isLast(block, 0) == entry.isLast()
        && entry.compareKey(
                BlockFormat.getPartition(block, 0),
                BlockFormat.getAttemptId(block, 0),
                BlockFormat.getSequence(block, 0))
            == 0;
  }
}
