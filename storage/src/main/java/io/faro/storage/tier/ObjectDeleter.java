package io.faro.storage.tier;

import io.faro.core.OwnerIds;
import io.faro.core.runtime.Futures;
import io.faro.storage.ServerIdentity;
import io.faro.storage.context.StoreContext;
import io.faro.storage.format.ObjectKey;
import io.faro.storage.object.ObjectStore;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes objects. One that is not {@linkplain OwnerIds#ownsObject owned} may belong to another
 * cluster with this cluster's id, so its deletion is deferred until a {@link ClusterProbe} has
 * found none. The queues are not stored: the next sweep of the uploader or of its heir finds the
 * objects again. Call it with the store lock held.
 */
final class ObjectDeleter implements ClusterProbe.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(ObjectDeleter.class);

  private final StoreContext context;
  private final ObjectStore objects;
  private final ClusterProbe probe;
  private final OwnerIds ownerIds = new OwnerIds();
  private final Set<String> queuedKeys = new LinkedHashSet<>();
  private final Set<String> deferredKeys = new LinkedHashSet<>();
  private boolean deleting;
  private boolean failing;

  ObjectDeleter(StoreContext context, ObjectStore objects, Supplier<ServerIdentity> identity) {
    this.context = context;
    this.objects = objects;
    this.probe = new ClusterProbe(context, objects, identity, this);
  }

  /** Returns the owner id for an upload. It is new only if no leader has answered this process. */
  long getOrCreateOwnerId() {
    return ownerIds.getOrCreateId(context.platform.getRandom());
  }

  List<Long> listOwnerIds() {
    return ownerIds.toList();
  }

  void addOwnerIds(List<Long> ids) {
    if (ownerIds.addAll(ids)) {
      requeueDeferredObjects();
    }
  }

  long getMinOwnApplicationId() {
    return ownerIds.getMinApplicationId();
  }

  void addOwnApplication(long applicationId) {
    if (ownerIds.addApplication(applicationId)) {
      requeueDeferredObjects();
    }
  }

  boolean isPending(String key) {
    return queuedKeys.contains(key) || deferredKeys.contains(key);
  }

  long getPendingCount() {
    return (long) queuedKeys.size() + deferredKeys.size();
  }

  void deleteObject(String key) {
    ObjectKey parsed = ObjectKey.parse(key).orElseThrow();
    if (ownerIds.ownsObject(parsed.ownerId(), parsed.run().applicationId())) {
      queuedKeys.add(key);
    } else {
      deferredKeys.add(key);
    }
  }

  /** Deletes the probe objects among {@code keys}, except the one that this process is checking. */
  void deleteProbes(List<String> keys) {
    keys.stream().filter(probe::isOtherProbe).forEach(queuedKeys::add);
  }

  void tick() {
    if (deferredKeys.isEmpty()) {
      probe.cancel();
    } else {
      probe.tick();
    }
    startDeletion();
  }

  @Override
  public void onNoOtherCluster() {
    LOG.info(
        "Deleting {} objects of an earlier owner, because no other cluster with this id has used {}",
        deferredKeys.size(),
        objects.getUri());
    queuedKeys.addAll(deferredKeys);
    deferredKeys.clear();
  }

  @Override
  public void onProbeDeleted() {
    LOG.warn(
        "Keeping {} objects in {}, which another cluster with this id seems to use; give a restored copy its own object-store.uri",
        deferredKeys.size(),
        objects.getUri());
    deferredKeys.clear();
  }

  @Override
  public void onProbeEnded(String key) {
    queuedKeys.add(key);
  }

  private void requeueDeferredObjects() {
    List<String> keys = List.copyOf(deferredKeys);
    deferredKeys.clear();
    keys.forEach(this::deleteObject);
  }

  private void startDeletion() {
    if (deleting || queuedKeys.isEmpty()) {
      return;
    }
    deleting = true;
    List<String> keys = queuedKeys.stream().limit(ObjectStore.MAX_KEY_COUNT).toList();
    context.lock.defer(
        () ->
            objects
                .delete(keys)
                .whenComplete(
                    (ignored, failure) -> context.lock.run(() -> finishDeletion(keys, failure))));
  }

  private void finishDeletion(List<String> keys, @Nullable Throwable failure) {
    deleting = false;
    if (failure == null) {
      keys.forEach(queuedKeys::remove);
      startDeletion();
    } else if (!failing) {
      LOG.warn("Retrying the deletion of objects: {}", Futures.describeFailure(failure));
    }
    failing = failure != null;
  }
}
