package io.faro.storage.tier;

import io.faro.core.runtime.Futures;
import io.faro.storage.GroupKey;
import io.faro.storage.RepairTable;
import io.faro.storage.ServerIdentity;
import io.faro.storage.catalog.Catalog;
import io.faro.storage.catalog.Run;
import io.faro.storage.context.StoreContext;
import io.faro.storage.format.ObjectKey;
import io.faro.storage.object.ObjectStore;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Adds a reference to each object that this server, or one whose heir it is, has uploaded. That
 * serves the objects of a lost server, and also removes orphans: a sweep deletes only {@linkplain
 * ClusterProbe probes}, but the next inventory lists what it has found, and the coordinator answers
 * with the deletions. Call it with the store lock held.
 */
final class ObjectSweeper {
  private static final Logger LOG = LoggerFactory.getLogger(ObjectSweeper.class);
  private static final Pattern SERVER_ID = Pattern.compile("[1-9]\\d{0,8}");

  /**
   * A PUT can take effect after its timeout, or after the end of its process. So the interval
   * starts at 10 s by default after such an event, and triples up to 5 minutes.
   */
  private static final int MIN_INTERVAL_TICKS = 20;

  static final int MAX_INTERVAL_TICKS = 600;
  private static final int RETRY_TICKS = 4;

  private record Inheritance(IntPredicate isInherited, long mapVersion, long removalVersion) {}

  private final StoreContext context;
  private final Catalog catalog;
  private final ObjectStore objects;
  private final ReferenceTable references;
  private final ObjectDeleter deleter;
  private final RunReleaser releaser;
  private final Executor executor;
  private @Nullable Inheritance inheritance;

  /** That of the last successful sweep, or null before the first. */
  private @Nullable Inheritance sweptInheritance;

  private long tickCount;

  /** The tick from which a sweep is due that includes the server's own objects. */
  private long ownDueTick;

  private int intervalTicks = MIN_INTERVAL_TICKS;
  private long retryTick;
  private boolean sweeping;
  private boolean failing;

  ObjectSweeper(
      StoreContext context,
      Catalog catalog,
      ObjectStore objects,
      ReferenceTable references,
      ObjectDeleter deleter,
      RunReleaser releaser,
      Executor executor) {
    this.context = context;
    this.catalog = catalog;
    this.objects = objects;
    this.references = references;
    this.deleter = deleter;
    this.releaser = releaser;
    this.executor = executor;
  }

  /**
   * Returns whether this server may be responsible for an object that the catalog lacks, for a
   * reader who knows that the map {@code removalVersion} has removed a server. Empty directories
   * learn the feature level only with the first map.
   */
  boolean mayLackObjects(long removalVersion) {
    return inheritance == null
        || (references.isExpectedActive()
            && (sweptInheritance == null
                || sweptInheritance.mapVersion
                    < Math.max(removalVersion, inheritance.removalVersion)));
  }

  /** The first sweep of a process includes its own objects. */
  boolean mayLackOwnKeys() {
    return sweptInheritance == null || !references.isWritable();
  }

  void setInheritance(IntPredicate isInherited, long mapVersion, long removalVersion) {
    inheritance = new Inheritance(isInherited, mapVersion, removalVersion);
    startSweep();
  }

  /** Makes a whole sweep due soon. */
  void requestSweep() {
    intervalTicks = MIN_INTERVAL_TICKS;
    ownDueTick = Math.min(ownDueTick, tickCount + intervalTicks);
  }

  void tick() {
    tickCount++;
    startSweep();
  }

  private void startSweep() {
    Inheritance current = inheritance;
    boolean listsOwn = tickCount >= ownDueTick;
    if (current == null
        || sweeping
        || tickCount < retryTick
        || !references.isActive()
        || (!listsOwn && current.equals(sweptInheritance))) {
      return;
    }
    sweeping = true;
    if (listsOwn) {
      ownDueTick = tickCount + intervalTicks;
      intervalTicks = Math.min(MAX_INTERVAL_TICKS, 3 * intervalTicks);
    }
    ServerIdentity identity = references.getIdentity();
    IntPredicate isSwept =
        id -> id == identity.serverId() ? listsOwn : current.isInherited.test(id);
    context.lock.defer(
        () ->
            sweepServers(identity.clusterId(), isSwept)
                .whenComplete(
                    (ignored, failure) ->
                        context.lock.run(() -> finishSweep(current, listsOwn, failure))));
  }

  private void finishSweep(Inheritance swept, boolean listedOwn, @Nullable Throwable failure) {
    sweeping = false;
    if (failure == null) {
      sweptInheritance = swept;
    } else {
      ownDueTick = listedOwn ? tickCount : ownDueTick;
      intervalTicks = MIN_INTERVAL_TICKS;
      retryTick = tickCount + RETRY_TICKS;
      if (!failing) {
        LOG.warn(
            "Retrying the sweep of {}: {}", objects.getUri(), Futures.describeFailure(failure));
      }
    }
    failing = failure != null;
    startSweep();
  }

  // The methods below run with no lock held.

  /**
   * Adds the objects of {@code group} that {@code peerIds} have uploaded, and any that this server
   * may lack of its own. It never fails, because a duplicate upload is harmless.
   */
  CompletableFuture<Void> sweepGroup(GroupKey group, List<Integer> peerIds) {
    ServerIdentity identity = context.lock.call(references::getIdentity);
    List<Integer> uploaderIds = new ArrayList<>(peerIds);
    if (context.lock.call(this::mayLackOwnKeys)) {
      uploaderIds.add(identity.serverId());
    }
    return Futures.allOf(
        uploaderIds.stream()
            .map(id -> sweepPages(ObjectKey.formatGroupPrefix(identity.clusterId(), id, group), ""))
            .map(sweep -> sweep.exceptionally(failure -> null))
            .toList());
  }

  private CompletableFuture<Void> sweepServers(String clusterId, IntPredicate isSwept) {
    return objects
        .listDirectories(ObjectKey.formatClusterPrefix(clusterId))
        .thenComposeAsync(
            names ->
                Futures.runInSequence(
                    names.stream()
                        .filter(SERVER_ID.asMatchPredicate())
                        .mapToInt(Integer::parseInt)
                        .filter(isSwept)
                        .iterator(),
                    id -> sweepPages(ObjectKey.formatServerPrefix(clusterId, id), ""),
                    executor),
            executor);
  }

  private CompletableFuture<Void> sweepPages(String prefix, String startAfter) {
    return objects
        .list(prefix, startAfter)
        .thenComposeAsync(
            page -> {
              List<String> names = page.entries().stream().map(ObjectStore.Entry::key).toList();
              context.lock.run(() -> deleter.deleteProbes(names));
              List<ObjectKey> keys =
                  names.stream().flatMap(name -> ObjectKey.parse(name).stream()).toList();
              return context
                  .lock
                  .call(() -> references.addReferences(keys))
                  .thenAccept(runs -> context.lock.run(() -> distributeRuns(runs)))
                  .thenCompose(
                      ignored ->
                          page.truncated()
                              ? sweepPages(prefix, names.get(names.size() - 1))
                              : CompletableFuture.completedFuture(null));
            },
            executor);
  }

  /** Repair gives the references to the servers at which readers search first. */
  private void distributeRuns(List<Run> runs) {
    runs.stream()
        .map(run -> run.getGroup().getKey())
        .distinct()
        .forEach(
            group -> catalog.getRepairTable().markGroup(group, RepairTable.Cause.MISPLACEMENT));
    releaser.checkGroups(runs);
    if (!runs.isEmpty()) {
      requestSweep();
    }
  }
}
