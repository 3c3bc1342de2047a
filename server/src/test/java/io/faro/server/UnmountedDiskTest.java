package io.faro.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.faro.core.placement.ClusterMap;
import io.faro.core.runtime.Platform;
import io.faro.core.runtime.SystemPlatform;
import io.faro.server.repair.ClusterMapFile;
import io.faro.storage.BlockStore;
import io.faro.storage.LocalBlockStore;
import io.faro.storage.StorageSettings;
import io.faro.storage.file.FileAccess;
import io.faro.storage.file.LocalFileAccess;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UnmountedDiskTest {
  @Test
  void theClusterMapIsNotSavedBelowAMountPoint(@TempDir Path root) throws IOException {
    Path mounted = Files.createDirectory(root.resolve("mounted"));
    Path unmounted = Files.createDirectory(root.resolve("unmounted"));
    FileAccess files = new LocalFileAccess(false);
    StorageSettings settings = StorageSettings.of(List.of(unmounted, mounted), 16 << 20);
    try (Platform platform = new SystemPlatform();
        BlockStore store =
            LocalBlockStore.open(
                    settings, platform, files, ByteBufAllocator.DEFAULT, BlockStore.Listener.NONE)
                .join()) {
      Files.move(unmounted, root.resolve("device"));
      Files.createDirectory(unmounted);

      new ClusterMapFile(platform, files, store, "members", /* sync= */ true)
          .save(1, ClusterMap.EMPTY)
          .join();

      assertThat(unmounted).isEmptyDirectory();
      assertThat(mounted.resolve("members")).exists();
    }
  }
}
