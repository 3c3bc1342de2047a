package io.faro.storage.read;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.faro.core.runtime.Futures;
import io.faro.storage.StorageException;
import io.faro.storage.catalog.CorruptionRecorder;
import io.faro.storage.catalog.Run;
import io.faro.storage.context.StoreContext;
import io.faro.storage.format.IndexDirectory;
import io.faro.storage.object.ObjectStore;
import io.faro.storage.read.ObjectWindows.Window;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Reads the indexes and blocks of objects. What is missing, or fails its checksum in two requests,
 * is recorded as lost and omitted. Any other failure fails the read, so that it cannot look like a
 * loss. Thread-safe.
 */
public final class ObjectReader {
  private static final int THREAD_COUNT = 4;
  private static final long WINDOW_CACHE_BYTES = Runtime.getRuntime().maxMemory() / 16;
  private static final long INDEX_CACHE_BYTES = Runtime.getRuntime().maxMemory() / 32;

  /** {@code length} bytes go from {@code windowOffset} of a window to {@code outputOffset}. */
  private record Copy(int windowOffset, int outputOffset, int length) {}

  private final StoreContext context;
  private final ObjectRequests requests;
  private final ObjectWindows windows;

  /** Apart from the indexes of local runs, because a miss costs far more. */
  private final RunPartCache indexes = new RunPartCache(INDEX_CACHE_BYTES);

  private final Map<Run, CompletableFuture<Optional<byte[]>>> loadingIndexes =
      new ConcurrentHashMap<>();

  public ObjectReader(StoreContext context, ObjectStore objects) {
    this.context = context;
    this.requests =
        new ObjectRequests(
            objects, context.platform.newBlockingExecutor("object-read", THREAD_COUNT));
    this.windows = new ObjectWindows(requests, WINDOW_CACHE_BYTES);
  }

  /** Saves the request for the {@code index} of an object that this store has uploaded or saved. */
  public void cacheIndex(Run run, byte[] index) {
    indexes.put(run, 0, index);
  }

  public static boolean isIntactIndex(Run run, byte[] index) {
    return index.length == run.getIndexBytes()
        && new IndexDirectory(index, run.getSummary().blockCount())
            .isWholeIndexIntact(run.getDirectoryChecksum());
  }

  public byte @Nullable [] findCachedIndex(Run run) {
    return indexes.get(run, 0);
  }

  /**
   * Returns the whole verified index of {@code run}, or nothing if its object is lost. The readers
   * of a stage start together, and share one request.
   */
  CompletableFuture<Optional<byte[]>> readIndex(Run run) {
    CompletableFuture<Optional<byte[]>> result = new CompletableFuture<>();
    CompletableFuture<Optional<byte[]>> loading = loadingIndexes.putIfAbsent(run, result);
    if (loading != null) {
      return loading;
    }
    loadIndex(run)
        .whenComplete(
            (index, failure) -> {
              if (failure == null) {
                index.ifPresent(bytes -> cacheIndex(run, bytes));
              }
              loadingIndexes.remove(run);
              if (failure == null) {
                result.complete(index);
              } else {
                result.completeExceptionally(failure);
              }
            });
    return result;
  }

  /** Returns the intact ones of the selected blocks. */
  CompletableFuture<ByteBuf> loadBlocks(Selection selection) {
    Run run = selection.source.run();
    int byteCount = selection.getByteCount();
    ByteBuf blocks = context.allocator.directBuffer(byteCount, byteCount);
    ByteBuffer output = blocks.nioBuffer(0, byteCount).slice();
    Map<Window, List<Copy>> copies = planCopies(selection);
    return copyBlocks(copies, output)
        .thenCompose(
            ignored -> {
              BitSet corruptEntries = new BitSet(0);
              int end = BlockLoader.removeCorrupt(selection, output, 0, corruptEntries);
              if (corruptEntries.isEmpty()) {
                return completedFuture(end);
              }
              // The response may have been damaged, and not the object.
              copies.keySet().forEach(windows::evict);
              return copyBlocks(copies, output).thenApply(unused -> keepIntact(selection, output));
            })
        .handle(
            (end, failure) -> {
              if (failure == null) {
                context.objectReadBytes.add(end);
                return blocks.writerIndex(end);
              }
              blocks.release();
              recordLossOrThrow(run, failure);
              return Unpooled.EMPTY_BUFFER;
            });
  }

  private CompletableFuture<Optional<byte[]>> loadIndex(Run run) {
    return readIntactIndex(run)
        .thenCompose(index -> index.isPresent() ? completedFuture(index) : readIntactIndex(run))
        .handle(
            (index, failure) -> {
              if (failure != null) {
                recordLossOrThrow(run, failure);
                return Optional.empty();
              }
              if (index.isEmpty()) {
                CorruptionRecorder.markObjectLost(context, run, "its index fails its checksum");
              }
              return index;
            });
  }

  private CompletableFuture<Optional<byte[]>> readIntactIndex(Run run) {
    return requests
        .getRange(requireNonNull(run.getObjectKey()), 0, run.getIndexBytes())
        .thenApply(index -> isIntactIndex(run, index) ? Optional.of(index) : Optional.empty());
  }

  private int keepIntact(Selection selection, ByteBuffer output) {
    BitSet corruptEntries = new BitSet(0);
    int end = BlockLoader.removeCorrupt(selection, output, 0, corruptEntries);
    CorruptionRecorder.markCorrupt(context, selection.source.run(), corruptEntries);
    return end;
  }

  private Map<Window, List<Copy>> planCopies(Selection selection) {
    Run run = selection.source.run();
    int windowBytes =
        windows.computeWindowBytes(run, context.lock.call(() -> run.getGroup().objectCount));
    Map<Window, List<Copy>> copies = new LinkedHashMap<>();
    int outputOffset = 0;
    for (int index = 0; index < selection.size(); ) {
      int offset = selection.getDataOffset(index);
      int end = offset;
      while (index < selection.size() && selection.getDataOffset(index) == end) {
        end += selection.getBlockLength(index++);
      }
      while (offset < end) {
        int start = offset - offset % windowBytes;
        int length = Math.min(end, start + windowBytes) - offset;
        copies
            .computeIfAbsent(
                new Window(run, start, Math.min(start + windowBytes, run.getSummary().dataBytes())),
                window -> new ArrayList<>())
            .add(new Copy(offset - start, outputOffset, length));
        offset += length;
        outputOffset += length;
      }
    }
    return copies;
  }

  /** The result, also a failure, follows the last write to {@code output}. */
  private CompletableFuture<Void> copyBlocks(Map<Window, List<Copy>> copies, ByteBuffer output) {
    List<CompletableFuture<Void>> copied = new ArrayList<>();
    copies.forEach(
        (window, parts) ->
            copied.add(
                windows
                    .read(window, parts.stream().mapToInt(Copy::length).sum())
                    .thenAccept(
                        bytes -> {
                          for (Copy part : parts) {
                            output.put(part.outputOffset, bytes, part.windowOffset, part.length);
                          }
                        })));
    return Futures.allOf(copied);
  }

  private void recordLossOrThrow(Run run, Throwable failure) {
    String reason = Futures.describeFailure(failure);
    if (!ObjectRequests.provesLoss(failure)) {
      throw new StorageException(
          "cannot read from the object store: " + reason, Futures.unwrapFailure(failure));
    }
    CorruptionRecorder.markObjectLost(context, run, reason);
  }
}
