package io.faro.storage.tier;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.faro.core.block.BlockIndex;
import io.faro.core.runtime.Futures;
import io.faro.storage.GroupKey;
import io.faro.storage.ObjectTier.Exchange;
import io.faro.storage.ObjectTier.Peers;
import io.faro.storage.ObjectTier.UploadResult;
import io.faro.storage.StorageException;
import io.faro.storage.catalog.Group;
import io.faro.storage.catalog.Run;
import io.faro.storage.context.StoreContext;
import io.faro.storage.format.ObjectKey;
import io.faro.storage.object.ObjectContent;
import io.faro.storage.object.ObjectStore;
import io.faro.storage.read.ObjectReader;
import io.faro.storage.tier.ObjectBuilder.BuiltObject;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Uploads the oldest local runs of a group as one object, records it, and then frees them.
 *
 * <p>A holder marks the group before it asks its peers, and gives way if one has marked it too. So
 * at most one of the holders that reach each other uploads, and it knows all earlier objects. It
 * lists those of a holder that is restarting. Holders that are cut off may upload the same blocks,
 * which is harmless. Call it with the store lock held.
 */
final class Uploader {
  private static final Logger LOG = LoggerFactory.getLogger(Uploader.class);
  private static final long MAX_HEAP_BYTES = Runtime.getRuntime().maxMemory();
  private static final long MAX_OBJECT_BYTES = Math.min(64 << 20, MAX_HEAP_BYTES / 64);
  private static final int MAX_CONCURRENT_UPLOADS = 8;

  /** Their indexes are read at once, which bounds the queue of a disk. */
  private static final int MAX_OBJECT_RUNS = 1024;

  /** An index is read whole, so this bounds the work for a reader of one partition. */
  private static final int MAX_OBJECT_BLOCKS = 1 << 17;

  private static final int MAX_PAUSE_TICKS = 60;

  private final StoreContext context;
  private final ObjectStore objects;
  private final ObjectReader objectReader;
  private final int maxUploadCount;
  private final ReferenceTable references;
  private final ObjectBuilder builder;
  private final RunReleaser releaser;
  private final ObjectSweeper sweeper;
  private final Executor executor;
  private final Set<GroupKey> uploadingGroups = new HashSet<>();
  private volatile Peers peers = Peers.NONE;
  private long uploadedBytes;

  /** The length of the pause after the last failed PUT; 0 if that has succeeded. */
  private int pauseTicks;

  private int remainingPauseTicks;

  Uploader(
      StoreContext context,
      ObjectStore objects,
      ObjectReader objectReader,
      ReferenceTable references,
      ObjectBuilder builder,
      RunReleaser releaser,
      ObjectSweeper sweeper,
      Executor executor) {
    this.context = context;
    this.objects = objects;
    this.objectReader = objectReader;
    this.references = references;
    this.builder = builder;
    this.releaser = releaser;
    this.sweeper = sweeper;
    this.executor = executor;
    // The objects in progress take an eighth of the heap.
    long objectBytes = Math.max(MAX_OBJECT_BYTES, context.settings.runBytes());
    this.maxUploadCount =
        (int) Math.max(1, Math.min(MAX_CONCURRENT_UPLOADS, MAX_HEAP_BYTES / 8 / objectBytes));
  }

  void setPeers(Peers peers) {
    this.peers = peers;
  }

  long getUploadedBytes() {
    return uploadedBytes;
  }

  boolean isUploading(GroupKey group) {
    return uploadingGroups.contains(group);
  }

  boolean isFailing() {
    return pauseTicks > 0;
  }

  /** An {@code urgency} of 0 allows one upload at a time, and 1 the maximum. */
  boolean canStart(double urgency) {
    return !isSuspended()
        && uploadingGroups.size() < Math.max(1, Math.min(1, urgency) * maxUploadCount);
  }

  void tick() {
    remainingPauseTicks = Math.max(0, remainingPauseTicks - 1);
  }

  /** Uploads at least one run, and at most {@code maxBytes} otherwise. */
  CompletableFuture<UploadResult> uploadObject(Group group, long maxBytes) {
    GroupKey key = group.getKey();
    if (isSuspended()) {
      return CompletableFuture.failedFuture(new StorageException("uploads are suspended"));
    }
    if (!canStart(1) || !uploadingGroups.add(key)) {
      return completedFuture(UploadResult.BUSY);
    }
    CompletableFuture<Void> start = new CompletableFuture<>();
    context.lock.defer(() -> start.complete(null));
    return start
        .thenCompose(ignored -> exchangeReferences(group))
        .thenComposeAsync(
            exchange ->
                exchange.busy()
                    ? completedFuture(UploadResult.BUSY)
                    : sweeper
                        .sweepGroup(key, exchange.uncertainIds())
                        .thenComposeAsync(ignored -> moveRuns(group, maxBytes), executor),
            executor)
        .whenComplete((result, failure) -> context.lock.run(() -> uploadingGroups.remove(key)))
        .thenCompose(
            result ->
                result == UploadResult.ADVANCED
                    ? exchangeReferences(group).handle((exchange, failure) -> result)
                    : completedFuture(result));
  }

  private boolean isSuspended() {
    return remainingPauseTicks > 0 || !references.isWritable();
  }

  /** It runs with no lock held, as the steps of an upload do. */
  private CompletableFuture<Exchange> exchangeReferences(Group group) {
    return peers.exchangeReferences(context.lock.call(group::takeSnapshot));
  }

  private CompletableFuture<UploadResult> moveRuns(Group group, long maxBytes) {
    List<Run> candidates =
        context.lock.call(() -> selectRuns(group, Math.min(MAX_OBJECT_BYTES, maxBytes)));
    if (candidates.isEmpty()) {
      return completedFuture(UploadResult.FINISHED);
    }
    List<CompletableFuture<BlockIndex>> listings =
        candidates.stream().map(this::listLocalOnlyBlocks).toList();
    return Futures.allOf(listings)
        .thenComposeAsync(
            ignored -> {
              Batch batch =
                  new Batch(candidates, listings.stream().map(CompletableFuture::join).toList());
              CompletableFuture<Void> stored =
                  batch.entries.size() == 0
                      ? completedFuture(null)
                      : builder.buildObject(group, batch.entries).thenCompose(this::storeObject);
              return stored.thenRun(() -> context.lock.run(() -> releaser.releaseRuns(batch.runs)));
            },
            executor)
        .thenApply(ignored -> UploadResult.ADVANCED);
  }

  private static List<Run> selectRuns(Group group, long maxBytes) {
    List<Run> runs = new ArrayList<>();
    long byteCount = 0;
    long blockCount = 0;
    for (Run run : group.getRuns()) {
      if (RunReleaser.isMovable(run)) {
        byteCount += run.getSummary().dataBytes();
        blockCount += run.getSummary().blockCount();
        if (!runs.isEmpty()
            && (byteCount > maxBytes
                || blockCount > MAX_OBJECT_BLOCKS
                || runs.size() == MAX_OBJECT_RUNS)) {
          break;
        }
        runs.add(run);
      }
    }
    return runs;
  }

  /** A run that was deleted meanwhile has no blocks. */
  private CompletableFuture<BlockIndex> listLocalOnlyBlocks(Run run) {
    return builder
        .listLocalOnlyBlocks(run)
        .exceptionallyCompose(
            failure ->
                context.lock.call(run::isDeleted)
                    ? completedFuture(new BlockIndex())
                    : CompletableFuture.failedFuture(failure));
  }

  private CompletableFuture<Void> storeObject(BuiltObject object) {
    ObjectKey key = context.lock.call(() -> references.createKey(object.run()));
    int byteCount = object.content().remaining();
    return objects
        .put(key.format(), ObjectContent.wrap(object.content()))
        .whenComplete((ignored, failure) -> context.lock.run(() -> recordPut(byteCount, failure)))
        .thenCompose(ignored -> context.lock.call(() -> references.addReferences(List.of(key))))
        .thenAccept(runs -> runs.forEach(run -> objectReader.cacheIndex(run, object.copyIndex())))
        .whenComplete(
            (ignored, failure) -> {
              // The object is not deleted, because a sweep may already have made it the only copy.
              if (failure != null) {
                context.lock.run(sweeper::requestSweep);
              }
            });
  }

  private void recordPut(int byteCount, @Nullable Throwable failure) {
    if (failure == null) {
      uploadedBytes += byteCount;
      pauseTicks = 0;
      remainingPauseTicks = 0;
    } else if (remainingPauseTicks == 0) {
      LOG.warn("Cannot upload to {}: {}", objects.getUri(), Futures.describeFailure(failure));
      pauseTicks = Math.min(MAX_PAUSE_TICKS, 2 * pauseTicks + 1);
      remainingPauseTicks = pauseTicks;
    }
  }

  /** The runs of one upload, and those of their blocks that no object has yet. */
  private static final class Batch {
    final List<Run> runs = new ArrayList<>();
    final BlockIndex entries = new BlockIndex();

    Batch(List<Run> candidates, List<BlockIndex> localOnlyBlocks) {
      // If a peer has uploaded the oldest runs, freeing them may be enough. The others would make
      // a small object of young blocks.
      boolean freesOnly = localOnlyBlocks.get(0).size() == 0;
      for (int index = 0; index < candidates.size(); index++) {
        BlockIndex blocks = localOnlyBlocks.get(index);
        if (!freesOnly || blocks.size() == 0) {
          runs.add(candidates.get(index));
          IntStream.range(0, blocks.size()).forEach(entry -> entries.add(blocks, entry));
        }
      }
    }
  }
}
