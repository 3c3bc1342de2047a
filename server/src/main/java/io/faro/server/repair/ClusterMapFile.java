package io.faro.server.repair;

import io.faro.core.placement.ClusterMap;
import io.faro.core.runtime.Platform;
import io.faro.storage.BlockStore;
import io.faro.storage.file.FileAccess;
import io.faro.transport.ProtoConversions;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A {@link KeyedFile} with a cluster map. */
public final class ClusterMapFile {
  private final KeyedFile file;

  /** With {@code sync}, a power loss leaves the previous or the new map. */
  public ClusterMapFile(
      Platform platform, FileAccess files, BlockStore store, String fileName, boolean sync) {
    this.file = new KeyedFile(platform, files, store, fileName, sync);
  }

  /** Returns the newest map that was saved with {@code key}; the empty map for none, or for 0. */
  public CompletableFuture<ClusterMap> load(long key) {
    return file.load(
        key,
        ProtoConversions::decodeClusterMap,
        maps ->
            maps.max(Comparator.comparingLong(ClusterMap::getVersion)).orElse(ClusterMap.EMPTY));
  }

  /** The result is whether any directory has taken {@code map}. */
  public CompletableFuture<Boolean> save(long key, ClusterMap map) {
    return file.save(key, () -> ProtoConversions.encodeClusterMap(map));
  }

  /** Returns the directories to which {@link #save} would write. */
  public List<Path> listWritableDirectories() {
    return file.listWritableDirectories();
  }
}
