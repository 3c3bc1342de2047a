package io.faro.server.repair;

import com.google.protobuf.ByteString;
import io.faro.core.Checksums;
import io.faro.core.placement.ClusterMap;
import io.faro.core.runtime.Platform;
import io.faro.storage.BlockStore;
import io.faro.storage.DiskStatus;
import io.faro.storage.file.FileAccess;
import io.faro.transport.ProtoConversions;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries over a planned restart the cluster map under which every group was fully replicated. The
 * next incarnation compares it with the current map to find the losses that it missed. Without the
 * file it checks every group, so the file is not synced and its errors fail nothing.
 *
 * <p>The content is the CRC32C of the rest (4 bytes), the writer's incarnation (8) and a
 * MemberList.
 */
public final class LastRepairedMapFile {
  private static final Logger LOG = LoggerFactory.getLogger(LastRepairedMapFile.class);
  private static final String FILE_NAME = "cluster-map";
  private static final int HEADER_BYTES = Integer.BYTES + Long.BYTES;
  private static final int MAX_FILE_BYTES = 16 << 20;

  private final FileAccess files;
  private final BlockStore store;
  private final Executor executor;

  public LastRepairedMapFile(Platform platform, FileAccess files, BlockStore store) {
    this.files = files;
    this.store = store;
    this.executor = platform.newBlockingExecutor("cluster-map", 1);
  }

  /** Returns the map of the incarnation that the store recovered, or the empty map. */
  public CompletableFuture<ClusterMap> load() {
    long incarnation = store.getRecoveryResult().recoveredIncarnation();
    List<Path> paths = incarnation == 0 ? List.of() : listPaths();
    return CompletableFuture.supplyAsync(
        () ->
            paths.stream()
                .map(path -> readMap(path, incarnation))
                .filter(map -> map.getVersion() > 0)
                .findFirst()
                .orElse(ClusterMap.EMPTY),
        executor);
  }

  /** Replaces the saved map. The empty map makes the next incarnation check every group. */
  public CompletableFuture<Void> save(long incarnation, ClusterMap map) {
    List<Path> paths = listPaths();
    return CompletableFuture.runAsync(
        () -> {
          ByteString memberList = ProtoConversions.encodeClusterMap(map);
          ByteBuffer content = ByteBuffer.allocate(HEADER_BYTES + memberList.size());
          memberList.copyTo(content.putInt(0).putLong(incarnation));
          content.putInt(0, computeChecksum(content)).flip();
          paths.forEach(path -> writeContent(path, content.duplicate()));
        },
        executor);
  }

  private List<Path> listPaths() {
    return store.listDisks().stream()
        .filter(
            disk ->
                disk.state() == DiskStatus.State.HEALTHY || disk.state() == DiskStatus.State.FULL)
        .map(disk -> disk.directory().resolve(FILE_NAME))
        .toList();
  }

  private ClusterMap readMap(Path path, long incarnation) {
    try (FileAccess.OpenFile file = files.open(path, FileAccess.Mode.READ)) {
      ByteBuffer content = ByteBuffer.allocate((int) Math.min(file.getSize(), MAX_FILE_BYTES));
      file.read(content, 0);
      if (content.capacity() >= HEADER_BYTES
          && content.getInt(0) == computeChecksum(content)
          && content.getLong(Integer.BYTES) == incarnation) {
        return ProtoConversions.decodeClusterMap(
            ByteString.copyFrom(content.position(HEADER_BYTES)));
      }
    } catch (NoSuchFileException e) {
      LOG.debug("{} does not exist", path);
    } catch (IOException | IllegalArgumentException e) {
      LOG.warn("Ignoring {}: {}", path, e.toString());
    }
    return ClusterMap.EMPTY;
  }

  private void writeContent(Path path, ByteBuffer content) {
    try {
      files.delete(path);
      try (FileAccess.OpenFile file = files.open(path, FileAccess.Mode.WRITE)) {
        file.write(content, 0);
      }
    } catch (IOException e) {
      LOG.warn("Cannot write {}: {}", path, e.toString());
    }
  }

  private static int computeChecksum(ByteBuffer content) {
    return Checksums.computeCrc32c(content, Integer.BYTES, content.limit() - Integer.BYTES);
  }
}
