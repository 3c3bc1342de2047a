package io.faro.storage.tier;

import static java.util.Objects.requireNonNull;

import io.faro.core.Durability;
import io.faro.core.FeatureLevel;
import io.faro.storage.RepairTable;
import io.faro.storage.ServerIdentity;
import io.faro.storage.StorageException;
import io.faro.storage.catalog.Catalog;
import io.faro.storage.catalog.Group;
import io.faro.storage.catalog.Run;
import io.faro.storage.catalog.Shuffle;
import io.faro.storage.context.StoreContext;
import io.faro.storage.disk.DiskSet;
import io.faro.storage.format.ObjectKey;
import io.faro.storage.format.RunDescriptor;
import io.faro.storage.write.Checkpointer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * The objects that a store references. One enters the catalog only when a disk has recorded it, and
 * is deleted only when the catalog deletes its run, which takes an order of the driver or the end
 * of its application. Call it with the store lock held.
 */
final class ReferenceTable {
  private final StoreContext context;
  private final Catalog catalog;
  private final DiskSet disks;
  private final Checkpointer checkpointer;
  private final ObjectDeleter deleter;
  private final SavedIndexes savedIndexes;
  private final ReferenceFile file;
  private final Map<String, Run> runsByKey = new LinkedHashMap<>();
  private final List<List<String>> recordingKeys = new ArrayList<>();
  private long referencedBytes;
  private long ownBytes;

  /** Whether the files may have references that were deleted. */
  private boolean fileOutdated;

  private long lastRewriteNanos;

  ReferenceTable(
      StoreContext context,
      Catalog catalog,
      DiskSet disks,
      Checkpointer checkpointer,
      ObjectDeleter deleter,
      SavedIndexes savedIndexes,
      String uri) {
    this.context = context;
    this.catalog = catalog;
    this.disks = disks;
    this.checkpointer = checkpointer;
    this.deleter = deleter;
    this.savedIndexes = savedIndexes;
    this.file = new ReferenceFile(context, disks, uri, this::listKeys);
    this.lastRewriteNanos = context.platform.getNanoTime();
  }

  /** Returns whether the cluster may have objects. A release before 0.3.0 could not read them. */
  boolean isActive() {
    return disks.getFeatureLevel().isAtLeast(FeatureLevel.V0_3_0) && getIdentity().serverId() != 0;
  }

  /** Returns whether the cluster is known to have a level at which {@link #isActive} will hold. */
  boolean isExpectedActive() {
    return disks.getExpectedFeatureLevel().isAtLeast(FeatureLevel.V0_3_0);
  }

  /** Returns whether references may be added and runs freed, which a planned stop excludes. */
  boolean isWritable() {
    return isActive() && checkpointer.allowsAppends();
  }

  ServerIdentity getIdentity() {
    return disks.getIdentity();
  }

  long getObjectCount() {
    return runsByKey.size();
  }

  long getReferencedBytes() {
    return referencedBytes;
  }

  long getOwnBytes() {
    return ownBytes;
  }

  /** Omits the objects that a peer may have deleted with their attempts. */
  long countLostObjects() {
    return context.lostObjectCount.sum() == 0
        ? 0
        : runsByKey.values().stream()
            .filter(run -> run.getDamage() == Run.Damage.LOST && !run.mayBeObsolete())
            .count();
  }

  /** Returns the key for a new object with {@code run}. */
  ObjectKey createKey(RunDescriptor run) {
    ServerIdentity identity = getIdentity();
    return new ObjectKey(
        identity.clusterId(), identity.serverId(), deleter.getOrCreateOwnerId(), run);
  }

  /** Adds the references that a start has found. */
  void restore(ReferenceFile.Contents contents) {
    for (Run run : installRuns(contents.keys())) {
      if (run.getGroup().placement.durability() == Durability.REPLICATED) {
        catalog.addPeers(run.getGroup(), List.of(RepairTable.UNKNOWN_PEER_ID));
      }
    }
    savedIndexes.restoreLines(contents.indexLines(), runsByKey::get);
  }

  /** Records the new ones of {@code keys}, and returns the runs that it has added for them. */
  CompletableFuture<List<Run>> addReferences(List<ObjectKey> keys) {
    List<ObjectKey> newKeys = keys.stream().filter(key -> isNew(key.format())).toList();
    if (newKeys.isEmpty()) {
      return CompletableFuture.completedFuture(List.of());
    }
    if (!isWritable()) {
      return CompletableFuture.failedFuture(
          new StorageException("the store is stopped, or its feature level allows no objects"));
    }
    List<String> names = newKeys.stream().map(ObjectKey::format).toList();
    recordingKeys.add(names);
    CompletableFuture<List<Run>> result = new CompletableFuture<>();
    file.append(names)
        .whenComplete(
            (ignored, failure) ->
                context.lock.run(
                    () -> {
                      recordingKeys.remove(names);
                      if (failure == null) {
                        List<Run> runs = installRuns(newKeys);
                        context.lock.defer(() -> result.complete(runs));
                      } else {
                        context.lock.defer(() -> result.completeExceptionally(failure));
                      }
                    }));
    return result;
  }

  /** Queues the object of a run that the catalog has deleted. */
  void deleteObject(Run run) {
    String key = requireNonNull(run.getObjectKey());
    runsByKey.remove(key);
    countBytes(run, -1);
    queueDeletion(key);
  }

  void tick() {
    long ageNanos = context.platform.getNanoTime() - lastRewriteNanos;
    if ((fileOutdated && ageNanos >= context.settings.checkpointInterval().toNanos())
        || lacksFile()) {
      rewriteFiles();
    }
  }

  /** Call it before the checkpoint of a planned stop, which each disk then writes after this. */
  void prepareStop() {
    if (fileOutdated || lacksFile()) {
      rewriteFiles();
    }
    List<String> indexLines = savedIndexes.encodeLines(runsByKey.values());
    if (!indexLines.isEmpty() && isWritable()) {
      var unused = file.append(indexLines);
    }
  }

  private boolean lacksFile() {
    return !runsByKey.isEmpty() && !file.coversAllDisks();
  }

  /** A failure leaves deleted references, which the next inventory after a start deletes again. */
  private void rewriteFiles() {
    if (isWritable()) {
      fileOutdated = false;
      lastRewriteNanos = context.platform.getNanoTime();
      var unused = file.rewrite();
    }
  }

  boolean isNew(String key) {
    return !runsByKey.containsKey(key) && !deleter.isPending(key);
  }

  private List<String> listKeys() {
    List<String> keys = new ArrayList<>(runsByKey.keySet());
    recordingKeys.forEach(keys::addAll);
    return keys;
  }

  private List<Run> installRuns(List<ObjectKey> keys) {
    List<Run> runs = new ArrayList<>();
    for (ObjectKey key : keys) {
      String name = key.format();
      if (!isNew(name)) {
        continue;
      }
      RunDescriptor descriptor = key.run();
      Shuffle shuffle = catalog.getOrCreateShuffle(key.getShuffle());
      if (descriptor.summary().maxAttemptId() < shuffle.deletedBelowAttemptId) {
        queueDeletion(name);
        continue;
      }
      Group group = catalog.getOrCreateGroup(shuffle, descriptor.placement());
      // A new id follows every paging cursor, so a locate finds blocks that move while it runs.
      Run run = catalog.addRun(catalog.allocateRunId(), group, descriptor.summary());
      run.setIndex(descriptor.indexBytes(), descriptor.directoryChecksum());
      run.setObjectKey(name);
      runsByKey.put(name, run);
      countBytes(run, 1);
      runs.add(run);
    }
    return runs;
  }

  private void countBytes(Run run, int sign) {
    ServerIdentity identity = getIdentity();
    String ownPrefix = ObjectKey.formatServerPrefix(identity.clusterId(), identity.serverId());
    long byteCount = (long) sign * run.getSummary().dataBytes();
    run.getGroup().objectCount += sign;
    referencedBytes += byteCount;
    ownBytes += requireNonNull(run.getObjectKey()).startsWith(ownPrefix) ? byteCount : 0;
    context.lostObjectCount.add(run.getDamage() == Run.Damage.LOST ? sign : 0);
  }

  private void queueDeletion(String key) {
    deleter.deleteObject(key);
    fileOutdated = true;
  }
}
