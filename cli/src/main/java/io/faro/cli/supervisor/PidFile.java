package io.faro.cli.supervisor;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * A file with the pid of the process that locks it. The lock ends with the process, so a reused pid
 * or a zombie is never taken for the owner.
 *
 * <p>Byte 0 is locked for mutual exclusion, and byte 1 once the pid is written. Readers test only
 * byte 1, so they cannot make an acquisition fail.
 */
public final class PidFile implements AutoCloseable {
  private static final int MAX_LENGTH = 32;

  /** Keeps the garbage collector from closing them. */
  private static final Queue<PidFile> PERMANENT_FILES = new ConcurrentLinkedQueue<>();

  private final FileChannel channel;

  private PidFile(FileChannel channel) {
    this.channel = channel;
  }

  /** Locks {@code file} and writes this process's pid. Fails if it already has an owner. */
  public static PidFile acquire(Path file) throws IOException {
    FileChannel channel = FileChannel.open(file, CREATE, READ, WRITE);
    try {
      if (channel.tryLock(0, 1, false) == null) {
        throw new IOException(file + " is locked by the running process " + readText(channel));
      }
      channel.truncate(0).write(US_ASCII.encode(ProcessHandle.current().pid() + "\n"));
      channel.lock(1, 1, false);
      return new PidFile(channel);
    } catch (IOException | OverlappingFileLockException e) {
      channel.close();
      throw e;
    }
  }

  /** As {@link #acquire}, for a lock that only the end of the process releases. */
  public static void acquireUntilExit(Path file) throws IOException {
    PERMANENT_FILES.add(acquire(file));
  }

  /** Returns the pid of the other process that locks {@code file}, if there is one. */
  public static OptionalLong findOwner(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file, READ)) {
      return channel.tryLock(1, 1, true) == null
          ? OptionalLong.of(Long.parseLong(readText(channel)))
          : OptionalLong.empty();
    } catch (NoSuchFileException e) {
      return OptionalLong.empty();
    }
  }

  private static String readText(FileChannel channel) throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(MAX_LENGTH);
    channel.read(buffer, 0);
    return US_ASCII.decode(buffer.flip()).toString().strip();
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
