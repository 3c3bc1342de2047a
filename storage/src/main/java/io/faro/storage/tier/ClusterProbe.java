package io.faro.storage.tier;

import io.faro.storage.ServerIdentity;
import io.faro.storage.context.StoreContext;
import io.faro.storage.format.ObjectKey;
import io.faro.storage.object.ObjectContent;
import io.faro.storage.object.ObjectStore;
import io.faro.storage.object.ObjectStoreException;
import io.faro.storage.object.ObjectStoreException.Reason;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Detects another running cluster with this cluster's id and object store. It writes a probe object
 * among this server's objects. In any other cluster, this server's heir or namesake deletes that
 * object in its next sweep. Call it with the store lock held.
 */
final class ClusterProbe {
  /** It sorts before the other keys of a server, so that a sweep finds it in the first page. */
  private static final String NAME_PREFIX = "0.probe-";

  private static final Pattern KEY =
      Pattern.compile("[^/]+/\\d+/" + Pattern.quote(NAME_PREFIX) + "[0-9a-f]{16}");

  /**
   * That takes 6 hours by default, which bounds the pause or outage that another cluster survives.
   * Only successful reads count, so an outage of the store for both clusters does not.
   */
  private static final int REQUIRED_READ_COUNT = 72;

  /** Its methods run under the lock. */
  interface Listener {
    /** The probe object has remained for all its reads. */
    void onNoOtherCluster();

    /** This cluster's heir does that too, while this server counts as dead. */
    void onProbeDeleted();

    /** The object {@code key} may exist, and is no longer needed. */
    void onProbeEnded(String key);
  }

  private final StoreContext context;
  private final ObjectStore objects;
  private final Supplier<ServerIdentity> identity;
  private final Listener listener;
  private @Nullable String currentKey;
  private boolean requesting;
  private int idleTicks;
  private int readCount;

  ClusterProbe(
      StoreContext context,
      ObjectStore objects,
      Supplier<ServerIdentity> identity,
      Listener listener) {
    this.context = context;
    this.objects = objects;
    this.identity = identity;
    this.listener = listener;
  }

  boolean isOtherProbe(String key) {
    return !key.equals(currentKey) && KEY.matcher(key).matches();
  }

  /** Makes one request in the longest interval between sweeps. */
  void tick() {
    if (requesting || ++idleTicks < ObjectSweeper.MAX_INTERVAL_TICKS) {
      return;
    }
    idleTicks = 0;
    requesting = true;
    boolean reads = currentKey != null;
    String key = currentKey == null ? createKey() : currentKey;
    currentKey = key;
    context.lock.defer(
        () ->
            sendRequest(key, reads)
                .whenComplete(
                    (ignored, failure) ->
                        context.lock.run(() -> finishRequest(key, reads, failure))));
  }

  /** Ends the current probe, if there is one. The next {@link #tick} starts over. */
  void cancel() {
    if (currentKey != null) {
      listener.onProbeEnded(currentKey);
    }
    currentKey = null;
    idleTicks = 0;
    readCount = 0;
  }

  private String createKey() {
    ServerIdentity server = identity.get();
    return ObjectKey.formatServerPrefix(server.clusterId(), server.serverId())
        + NAME_PREFIX
        + HexFormat.of().toHexDigits(context.platform.getRandom().nextLong());
  }

  private CompletableFuture<Void> sendRequest(String key, boolean reads) {
    ByteBuffer content = ByteBuffer.allocate(1);
    return reads
        ? objects.getRange(key, 0, content)
        : objects.put(key, ObjectContent.wrap(content));
  }

  private void finishRequest(String key, boolean reads, @Nullable Throwable failure) {
    requesting = false;
    if (!key.equals(currentKey)) {
      listener.onProbeEnded(key);
    } else if (failure == null) {
      if (reads && ++readCount == REQUIRED_READ_COUNT) {
        cancel();
        listener.onNoOtherCluster();
      }
    } else if (!reads) {
      cancel();
    } else if (ObjectStoreException.hasReason(failure, Reason.NOT_FOUND)) {
      cancel();
      listener.onProbeDeleted();
    }
  }
}
