package io.faro.storage.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.faro.storage.file.FileAccess.Mode;
import io.faro.storage.file.FileAccess.OpenFile;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LocalFileAccessTest {
  private static final int ALIGNED_BYTES = 3 << 20;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readsAnyRangeOfABulkFile(boolean directIo, @TempDir Path root) throws IOException {
    FileAccess files = new LocalFileAccess(directIo);
    Path directory = root.resolve("new/data");
    Path path = directory.resolve("file");
    Random random = new Random(1);
    byte[] content = new byte[ALIGNED_BYTES + 1];
    random.nextBytes(content);
    content[ALIGNED_BYTES] = 9;
    ByteBuffer scratch =
        ByteBuffer.allocateDirect(2 * ALIGNED_BYTES).alignedSlice(FileAccess.ALIGNMENT);
    try (Closeable ignored = files.lockDirectory(directory)) {
      try (OpenFile file = files.open(path, Mode.BULK_WRITE)) {
        file.write(scratch.put(content, 0, ALIGNED_BYTES).flip(), 0);
        file.sync();
      }
      Files.write(path, new byte[] {9}, StandardOpenOption.APPEND);
      assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(path)))
          .isEqualTo("rw-------");

      try (OpenFile file = files.open(path, Mode.BULK_READ)) {
        for (int count = 0; count < 100; count++) {
          int position = random.nextInt(content.length);
          int length = Math.min(content.length - position, random.nextInt(1 << random.nextInt(23)));
          int offset = random.nextBoolean() ? position % FileAccess.ALIGNMENT : random.nextInt(99);
          ByteBuffer destination = scratch.clear().slice(offset, length);
          file.read(destination, position);
          assertThat(destination.flip()).isEqualTo(ByteBuffer.wrap(content, position, length));
        }
        assertThatThrownBy(() -> file.read(ByteBuffer.allocate(2), ALIGNED_BYTES))
            .isInstanceOf(EOFException.class);
      }
    }
  }

  @Test
  void locksADirectoryWhoseLockFileIsReadOnly(@TempDir Path directory) throws IOException {
    // Not even root may write this file, as on a read-only file system.
    Path readOnlyFile = Path.of("/proc/sys/kernel/ostype");
    assumeTrue(Files.isRegularFile(readOnlyFile), "needs Linux's /proc");
    Files.createSymbolicLink(directory.resolve("lock"), readOnlyFile);
    FileAccess files = new LocalFileAccess(false);

    try (Closeable ignored = files.lockDirectory(directory)) {
      assertThatThrownBy(() -> files.lockDirectory(directory))
          .isInstanceOf(DirectoryLockedException.class);
    }
  }

  @Test
  void locksADirectoryWhoseLockFileOnlyAppearsWritable(@TempDir Path directory) throws IOException {
    // As on ext4 after an error, access(2) permits writing and open(2) refuses it.
    assertThat(Files.createDirectory(directory.resolve("lock"))).isWritable();
    FileAccess files = new LocalFileAccess(true);

    try (Closeable ignored = files.lockDirectory(directory)) {
      assertThatThrownBy(() -> files.lockDirectory(directory))
          .isInstanceOf(DirectoryLockedException.class);
    }
  }
}
