package io.faro.server.repair;

import io.faro.core.placement.ClusterMap;
import io.faro.core.runtime.Platform;
import io.faro.storage.BlockStore;
import io.faro.storage.file.FileAccess;
import java.util.concurrent.CompletableFuture;

/**
 * Carries over a planned restart the cluster map under which every group was fully replicated, and
 * the groups' peers. The next incarnation compares it with the current map to find the losses that
 * it missed. Without the file it checks every group, so the file is not synced.
 *
 * <p>It is a {@link KeyedFile} with a {@code MemberList}, whose key is the stopped incarnation.
 */
public final class LastRepairedMapFile {
  private final BlockStore store;
  private final ClusterMapFile file;
  private final PeerFile peerFile;

  public LastRepairedMapFile(Platform platform, FileAccess files, BlockStore store) {
    this.store = store;
    this.file = new ClusterMapFile(platform, files, store, "cluster-map", /* sync= */ false);
    this.peerFile = new PeerFile(platform, files, store);
  }

  /**
   * Returns the map of the last planned stop, or the empty map after a crash. If the store lacks
   * blocks of that stop, the registration raises this server's repair epoch beyond the map.
   */
  public CompletableFuture<ClusterMap> load() {
    return file.load(store.getRecoveryResult().stoppedIncarnation())
        .thenCombine(peerFile.load(), (map, restored) -> map);
  }

  /** Replaces the saved map. The empty map makes the next incarnation check every group. */
  public CompletableFuture<Void> save(long stopToken, ClusterMap map) {
    return CompletableFuture.allOf(file.save(stopToken, map), peerFile.save(stopToken));
  }
}
