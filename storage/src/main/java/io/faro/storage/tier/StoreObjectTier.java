package io.faro.storage.tier;

import io.faro.storage.GroupKey;
import io.faro.storage.ObjectTier;
import io.faro.storage.ObjectTierStatistics;
import io.faro.storage.catalog.Catalog;
import io.faro.storage.catalog.Group;
import io.faro.storage.catalog.Run;
import io.faro.storage.catalog.SegmentTable;
import io.faro.storage.context.StoreContext;
import io.faro.storage.disk.DiskSet;
import io.faro.storage.format.ObjectKey;
import io.faro.storage.object.ObjectStore;
import io.faro.storage.read.ObjectReader;
import io.faro.storage.read.Reader;
import io.faro.storage.write.Checkpointer;
import io.faro.storage.write.Flusher;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * Assembles the object tier of one store. The methods that {@link ObjectTier} lacks need the store
 * lock.
 */
public final class StoreObjectTier implements ObjectTier {
  private static final int THREAD_COUNT = 4;

  /** A decommission copies a smaller group, which costs less than its requests would. */
  private static final int MIN_GROUP_BYTES = 256 << 10;

  private final StoreContext context;
  private final Catalog catalog;
  private final Flusher flusher;
  private final String uri;
  private final Executor executor;
  private final ObjectDeleter deleter;
  private final ReferenceTable references;
  private final RunReleaser releaser;
  private final ObjectSweeper sweeper;
  private final Uploader uploader;
  private final OverflowPolicy policy;

  public StoreObjectTier(
      StoreContext context,
      Catalog catalog,
      DiskSet disks,
      SegmentTable segments,
      Flusher flusher,
      Checkpointer checkpointer,
      Reader reader,
      LongSupplier dirtyBytes,
      ObjectStore objects,
      ObjectReader objectReader) {
    this.context = context;
    this.catalog = catalog;
    this.flusher = flusher;
    uri = objects.getUri();
    executor = context.platform.newBlockingExecutor("object-tier", THREAD_COUNT);
    deleter = new ObjectDeleter(context, objects, disks::getIdentity);
    references =
        new ReferenceTable(
            context,
            catalog,
            disks,
            checkpointer,
            deleter,
            new SavedIndexes(disks, objectReader),
            uri);
    ObjectBuilder builder = new ObjectBuilder(context, reader, executor);
    releaser = new RunReleaser(context, catalog, references, builder, executor);
    sweeper = new ObjectSweeper(context, catalog, objects, references, deleter, releaser, executor);
    uploader =
        new Uploader(
            context, objects, objectReader, references, builder, releaser, sweeper, executor);
    policy =
        new OverflowPolicy(context, disks, segments, references, uploader, releaser, dirtyBytes);
  }

  @Override
  public String getUri() {
    return uri;
  }

  @Override
  public void setPeers(Peers peers) {
    uploader.setPeers(peers);
  }

  @Override
  public List<Long> listOwnerIds() {
    return context.lock.call(deleter::listOwnerIds);
  }

  @Override
  public void addOwnerIds(List<Long> ids) {
    context.lock.run(() -> deleter.addOwnerIds(ids));
  }

  @Override
  public long getMinOwnApplicationId() {
    return context.lock.call(deleter::getMinOwnApplicationId);
  }

  @Override
  public void addOwnApplication(long applicationId) {
    context.lock.run(() -> deleter.addOwnApplication(applicationId));
  }

  @Override
  public boolean isUploading(GroupKey group) {
    return context.lock.call(() -> uploader.isUploading(group));
  }

  @Override
  public boolean mayLackOwnKeys() {
    return context.lock.call(sweeper::mayLackOwnKeys);
  }

  @Override
  public List<String> listKeys(GroupKey key) {
    return context.lock.call(
        () ->
            Stream.ofNullable(catalog.findGroup(key))
                .flatMap(group -> group.getRuns().stream())
                .map(Run::getObjectKey)
                .filter(Objects::nonNull)
                .toList());
  }

  @Override
  public CompletableFuture<Void> addReferences(List<String> names) {
    String clusterId = context.lock.call(references::getIdentity).clusterId();
    List<ObjectKey> keys =
        context.lock.call(() -> names.stream().filter(references::isNew).toList()).stream()
            .map(name -> parseKey(name, clusterId))
            .toList();
    return context
        .lock
        .call(() -> references.addReferences(keys))
        .thenAccept(runs -> context.lock.run(() -> releaser.checkGroups(runs)));
  }

  @Override
  public CompletableFuture<UploadResult> uploadNextObject(GroupKey key) {
    return context.lock.call(
        () -> {
          Group group = catalog.findGroup(key);
          return group == null || !references.isWritable() || !isWorthUploading(group)
              ? CompletableFuture.completedFuture(UploadResult.FINISHED)
              : flusher
                  .flush(run -> run.getGroup().equals(group))
                  .thenComposeAsync(ignored -> uploadObject(group), executor);
        });
  }

  @Override
  public void takeOverObjects(IntPredicate isInherited, long mapVersion, long removalVersion) {
    context.lock.run(() -> sweeper.setInheritance(isInherited, mapVersion, removalVersion));
  }

  /** Adds the result of {@link ReferenceFile#load}. */
  public void restore(ReferenceFile.Contents contents) {
    references.restore(contents);
  }

  /** Call it once a maintenance interval, unless another process uses the store. */
  public void tick() {
    deleter.tick();
    references.tick();
    sweeper.tick();
    uploader.tick();
    policy.tick();
  }

  /** Call it for each run with an object that the catalog has deleted. */
  public void deleteObject(Run run) {
    references.deleteObject(run);
  }

  public void prepareStop() {
    references.prepareStop();
  }

  /** See {@link ObjectSweeper#mayLackObjects}. */
  public boolean mayLackObjects(long removalVersion) {
    return sweeper.mayLackObjects(removalVersion);
  }

  /** See {@link OverflowPolicy#expectsFreeSpace}. */
  public boolean expectsFreeSpace() {
    return policy.expectsFreeSpace();
  }

  /** See {@link OverflowPolicy#isEmptyingSegments}. */
  public boolean isEmptyingSegments() {
    return policy.isEmptyingSegments();
  }

  public ObjectTierStatistics getStatistics() {
    return new ObjectTierStatistics(
        references.isActive(),
        references.getObjectCount(),
        references.getReferencedBytes(),
        references.getOwnBytes(),
        uploader.getUploadedBytes(),
        releaser.getReleasedBytes(),
        context.objectReadBytes.sum(),
        references.countLostObjects(),
        deleter.getPendingCount());
  }

  private CompletableFuture<UploadResult> uploadObject(Group group) {
    return context.lock.call(() -> uploader.uploadObject(group, policy.getMaxObjectBytes()));
  }

  private boolean isWorthUploading(Group group) {
    long localBytes =
        group.getRuns().stream()
            .filter(run -> run.getObjectKey() == null)
            .mapToLong(run -> run.getSummary().dataBytes())
            .sum();
    return localBytes >= Math.min(MIN_GROUP_BYTES, context.settings.runBytes() / 4 + 1);
  }

  private static ObjectKey parseKey(String name, String clusterId) {
    return ObjectKey.parse(name)
        .filter(key -> key.clusterId().equals(clusterId))
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "'%s' is not the key of an object of cluster %s".formatted(name, clusterId)));
  }
}
