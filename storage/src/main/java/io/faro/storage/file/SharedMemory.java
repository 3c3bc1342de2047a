package io.faro.storage.file;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The memory file of one process's buffer, which the next process on the same data directories can
 * take over. The file may vanish or change between two processes. Methods block and are
 * thread-safe.
 */
public interface SharedMemory {
  /**
   * Returns what {@code incarnation} passed to {@link #handOver}, or null if its file is absent.
   */
  @Nullable ByteBuffer readManifest(long incarnation) throws IOException;

  /**
   * Replaces this process's empty file by that of {@code incarnation}, and returns its first slabs.
   *
   * @throws IOException if that file is too short, or its process still locks it
   */
  List<ByteBuffer> claim(long incarnation, int slabCount, int slabBytes) throws IOException;

  /** Deletes the files that no process uses or will claim. It may take seconds. */
  void deleteStaleFiles() throws IOException;

  /**
   * Allocates and maps a range of the file.
   *
   * @throws IOException if the memory is not available; an access never fails later for that reason
   */
  ByteBuffer allocate(long position, int byteCount) throws IOException;

  /** Keeps the file for the next process, until {@code checkpointFile} is replaced or deleted. */
  void handOver(long incarnation, ByteBuffer manifest, Path checkpointFile) throws IOException;

  /**
   * Lets the next process claim the file that was handed over while this one still reads its slabs.
   * This one must allocate no page any more, and that one none until this one has ended.
   */
  void unlock() throws IOException;

  /** Deletes the file unless it was handed over. Its slabs stay valid. */
  void release();
}
