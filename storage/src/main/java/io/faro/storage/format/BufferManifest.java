package io.faro.storage.format;

import io.faro.core.Limits;
import io.faro.core.ShuffleKey;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;

/**
 * Where the cached runs are in a buffer that a process hands to the next one. A release that
 * changes this encoding or a run's layout in memory must change the magic number, and then ignores
 * the buffers of other releases.
 *
 * <pre>
 * the prefix of {@link Formats}
 * int64, int32, int32  the bytes of the buffer, a page and a slab
 * int32                slab count
 * list                 runs: int64 application id, int32 shuffle id, int64 run id, int8 retained,
 *                      list of int32 page numbers
 * </pre>
 *
 * <p>A run's pages hold its blocks in any order, its index, padding to a multiple of 8 bytes, and
 * the int32 offset and int32 length of each entry's block.
 *
 * @param runs the most valuable first; no two share a page
 */
public record BufferManifest(
    long bufferBytes, int pageBytes, int slabBytes, int slabCount, List<CachedRun> runs) {
  private static final int MAGIC = 0xFA20_4231;

  /** A run and its pages, in order. {@code retained} is whether a read of it is expected. */
  @SuppressWarnings("ArrayRecordComponent") // A list would box each of millions of pages.
  public record CachedRun(ShuffleKey shuffle, long runId, boolean retained, int[] pages) {}

  public ByteBuffer encode() {
    long byteCount = 24 + runs.stream().mapToLong(run -> 25 + 4L * run.pages.length).sum();
    ByteBuffer buffer = Formats.allocate(MAGIC, Math.toIntExact(byteCount));
    buffer
        .putLong(bufferBytes)
        .putInt(pageBytes)
        .putInt(slabBytes)
        .putInt(slabCount)
        .putInt(runs.size());
    for (CachedRun run : runs) {
      buffer
          .putLong(run.shuffle.applicationId())
          .putInt(run.shuffle.shuffleId())
          .putLong(run.runId);
      Formats.putBoolean(buffer, run.retained);
      buffer.putInt(run.pages.length).asIntBuffer().put(run.pages);
      buffer.position(buffer.position() + Integer.BYTES * run.pages.length);
    }
    return Formats.seal(buffer, 0);
  }

  public static BufferManifest decode(ByteBuffer encoded) throws CorruptDataException {
    return Formats.decode(
        encoded,
        MAGIC,
        0,
        body ->
            new BufferManifest(
                    body.getLong(),
                    body.getInt(),
                    body.getInt(),
                    body.getInt(),
                    Formats.getList(body, BufferManifest::decodeRun))
                .checkPages());
  }

  private static CachedRun decodeRun(ByteBuffer buffer) {
    ShuffleKey shuffle = new ShuffleKey(buffer.getLong(), buffer.getInt());
    long runId = buffer.getLong();
    boolean retained = buffer.get() != 0;
    int pageCount = buffer.getInt();
    Limits.checkRange("pageCount", pageCount, 1, buffer.remaining() / Integer.BYTES);
    int[] pages = new int[pageCount];
    buffer.asIntBuffer().get(pages);
    buffer.position(buffer.position() + Integer.BYTES * pageCount);
    return new CachedRun(shuffle, runId, retained, pages);
  }

  private BufferManifest checkPages() {
    Limits.checkRange("pageBytes", pageBytes, 1, slabBytes);
    long pageCount = (long) slabCount * (slabBytes / pageBytes);
    Limits.checkRange("pageCount", pageCount, 0, Integer.MAX_VALUE);
    BitSet usedPages = new BitSet();
    for (CachedRun run : runs) {
      for (int page : run.pages) {
        if (page < 0 || page >= pageCount || usedPages.get(page)) {
          throw new IllegalArgumentException("page " + page + " is out of range or listed twice");
        }
        usedPages.set(page);
      }
    }
    return this;
  }
}
