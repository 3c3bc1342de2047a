package io.faro.server.membership;

import io.faro.core.placement.ClusterMap;
import io.faro.core.placement.Member;
import io.faro.core.runtime.Platform;
import io.faro.server.repair.ClusterMapFile;
import io.faro.storage.BlockStore;
import io.faro.storage.file.FileAccess;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The last cluster map that a leader gave to a process with these data directories. It is saved, so
 * that the next process can ask its peers without a coordinator, and can show the coordinators how
 * old its directories are. Confined to the control loop once it is loaded.
 *
 * <p>The file is a {@code KeyedFile} with a {@code MemberList}, whose key is the server id.
 */
public final class ConfirmedMap {
  private final ClusterMapFile file;
  private ClusterMap map;
  private ClusterMap savedMap = ClusterMap.EMPTY;
  private List<Path> savedDirectories = List.of();
  private CompletableFuture<Void> lastSave = CompletableFuture.completedFuture(null);
  private boolean ofThisIncarnation;
  private volatile boolean saved;

  private ConfirmedMap(ClusterMapFile file, ClusterMap map) {
    this.file = file;
    this.map = map;
    this.saved = map.getVersion() != 0;
  }

  public static CompletableFuture<ConfirmedMap> load(
      Platform platform, FileAccess files, BlockStore store) {
    ClusterMapFile file = new ClusterMapFile(platform, files, store, "members", /* sync= */ true);
    return file.load(store.getRecoveryResult().identity().serverId())
        .thenApply(map -> new ConfirmedMap(file, map));
  }

  public ClusterMap get() {
    return map;
  }

  /** Returns whether a data directory has a map, so that the next process will load one. */
  public boolean isSaved() {
    return saved;
  }

  /** Returns whether a leader has answered a heartbeat of this process. */
  public boolean isOfThisIncarnation() {
    return ofThisIncarnation;
  }

  /**
   * Records the map after a heartbeat, and saves it unless every writable directory has one with
   * the same addresses, and from after the last recovery of the coordinators.
   */
  void update(int serverId, ClusterMap newMap) {
    map = newMap;
    ofThisIncarnation = true;
    List<Path> directories = file.listWritableDirectories();
    // Another disk may return at the path of a drained one.
    savedDirectories = savedDirectories.stream().filter(directories::contains).toList();
    boolean outdated =
        savedMap.getVersion() != map.getVersion()
            && (!map.listsEveryHolderSince(savedMap.getVersion()) || !hasSavedAddresses());
    if (lastSave.isDone() && (outdated || !savedDirectories.containsAll(directories))) {
      savedDirectories = directories;
      savedMap = map;
      lastSave = file.save(serverId, map).thenAccept(written -> saved = written);
    }
  }

  private boolean hasSavedAddresses() {
    return map.getMembers().stream()
        .allMatch(
            member -> {
              Member saved = savedMap.findMember(member.serverId());
              return saved != null && saved.address().equals(member.address());
            });
  }
}
