package io.faro.storage.tier;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.faro.core.Checksums;
import io.faro.storage.StorageException;
import io.faro.storage.context.StorageFutures;
import io.faro.storage.context.StoreContext;
import io.faro.storage.disk.Disk;
import io.faro.storage.disk.DiskSet;
import io.faro.storage.file.FileAccess.Mode;
import io.faro.storage.file.FileAccess.OpenFile;
import io.faro.storage.format.FileNames;
import io.faro.storage.format.ObjectKey;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The references of a store, in a file on each writable disk: the object store's URI, and then one
 * key on each line. Keys have checksums, so a torn or corrupt line costs only itself. A planned
 * stop appends {@link SavedIndexes}. Call it with the store lock held.
 */
public final class ReferenceFile {
  private static final Logger LOG = LoggerFactory.getLogger(ReferenceFile.class);
  private static final int CHECKSUM_DIGITS = 8;

  /** The references and {@link SavedIndexes} on all disks, with duplicates and deleted objects. */
  public record Contents(List<ObjectKey> keys, List<String> indexLines) {}

  /** Confined to the maintenance thread of its disk. */
  private static final class DiskFile {
    /** -1 unless the file is known to have every reference. */
    long length = -1;
  }

  private final StoreContext context;
  private final DiskSet disks;
  private final String uri;
  private final Supplier<List<String>> keySource;
  private final Map<Disk, DiskFile> filesByDisk = new LinkedHashMap<>();

  /** {@code keySource} runs under the lock, and includes the keys that are being appended. */
  ReferenceFile(StoreContext context, DiskSet disks, String uri, Supplier<List<String>> keySource) {
    this.context = context;
    this.disks = disks;
    this.uri = uri;
    this.keySource = keySource;
  }

  /**
   * Reads the files of all disks. Fails if their keys are not of the object store at {@code uri},
   * in which every one of them would seem lost.
   *
   * @param uri empty if no object store is configured
   */
  public static CompletableFuture<Contents> load(DiskSet disks, String uri) {
    List<CompletableFuture<List<String>>> files =
        disks.getDisks().stream()
            .filter(disk -> disk.attached && disk.hasReferenceFile)
            .map(disk -> disk.io.submit(disk.io.maintenance, () -> readLines(disk)).result())
            .toList();
    return StorageFutures.collectSuccesses(
            files, failure -> LOG.warn("Ignoring a file of references: {}", failure.getMessage()))
        .thenApply(
            contents ->
                new Contents(
                    contents.stream().flatMap(lines -> parse(lines, uri).stream()).toList(),
                    contents.stream()
                        .flatMap(List::stream)
                        .filter(SavedIndexes::isIndexLine)
                        .toList()));
  }

  /** Throws as {@link #load} would for {@code directory}, which a running server may be using. */
  public static void checkUri(Path directory, String uri) {
    try {
      parse(
          new String(Files.readAllBytes(directory.resolve(FileNames.REFERENCES)), UTF_8)
              .lines()
              .toList(),
          uri);
    } catch (IOException e) {
      // Neither an absent nor an unreadable file prevents a start.
    }
  }

  /**
   * Completes when one disk has synced the keys among {@code lines}, and the others have been
   * tried.
   */
  CompletableFuture<Void> append(List<String> lines) {
    return writeFiles(
        (disk, file) -> {
          if (file.length < 0) {
            replaceFile(disk, file);
          } else {
            appendLines(disk, file, encodeLines(lines));
          }
        });
  }

  /** Writes the files again, without the references that were deleted. */
  CompletableFuture<Void> rewrite() {
    return writeFiles(this::replaceFile);
  }

  /** Returns whether each writable disk was given every reference. */
  boolean coversAllDisks() {
    return filesByDisk.keySet().containsAll(listWritableDisks());
  }

  private interface Writer {
    void write(Disk disk, DiskFile file) throws IOException;
  }

  private CompletableFuture<Void> writeFiles(Writer writer) {
    List<Disk> targets = listWritableDisks();
    filesByDisk.keySet().retainAll(targets);
    List<CompletableFuture<Void>> writes = new ArrayList<>();
    for (Disk disk : targets) {
      DiskFile file = filesByDisk.computeIfAbsent(disk, key -> new DiskFile());
      writes.add(
          disk.io
              .submitMaintenanceTask(
                  () -> {
                    disk.checkMounted();
                    writer.write(disk, file);
                    disk.checkMounted();
                  })
              .whenComplete(
                  (ignored, failure) -> {
                    if (failure != null) {
                      context.lock.run(() -> filesByDisk.remove(disk, file));
                    }
                  }));
    }
    return StorageFutures.requireAny(writes);
  }

  private List<Disk> listWritableDisks() {
    return disks.getDisks().stream().filter(Disk::isWritable).toList();
  }

  private void replaceFile(Disk disk, DiskFile file) throws IOException {
    file.length = -1;
    ByteBuffer header = UTF_8.encode(formatHeader(uri));
    ByteBuffer lines = encodeLines(context.lock.call(keySource));
    int headerBytes = header.remaining();
    long length = (long) headerBytes + lines.remaining();
    disk.io.replaceFile(
        FileNames.REFERENCES,
        output -> {
          output.write(header, 0);
          output.write(lines, headerBytes);
        });
    file.length = length;
  }

  private static void appendLines(Disk disk, DiskFile file, ByteBuffer lines) throws IOException {
    long offset = file.length;
    long length = offset + lines.remaining();
    file.length = -1;
    try (OpenFile output = disk.io.open(disk.directory.resolve(FileNames.REFERENCES), Mode.WRITE)) {
      output.write(lines, offset);
      output.sync();
    }
    file.length = length;
  }

  private static ByteBuffer encodeLines(List<String> lines) {
    return UTF_8.encode("\n" + String.join("\n", lines) + "\n");
  }

  private static String formatHeader(String uri) {
    ByteBuffer bytes = UTF_8.encode(uri);
    return HexFormat.of().toHexDigits(Checksums.computeCrc32c(bytes, 0, bytes.limit())) + " " + uri;
  }

  private static List<String> readLines(Disk disk) throws IOException {
    try (OpenFile file = disk.io.open(disk.directory.resolve(FileNames.REFERENCES), Mode.READ)) {
      byte[] content = new byte[Math.toIntExact(file.getSize())];
      file.read(ByteBuffer.wrap(content), 0);
      return new String(content, UTF_8).lines().toList();
    }
  }

  private static List<ObjectKey> parse(List<String> lines, String uri) {
    List<ObjectKey> keys = lines.stream().flatMap(line -> ObjectKey.parse(line).stream()).toList();
    if (keys.isEmpty() || lines.get(0).equals(formatHeader(uri))) {
      return keys;
    }
    String header = lines.get(0);
    String storedUri = header.substring(Math.min(header.length(), CHECKSUM_DIGITS + 1));
    if (header.equals(formatHeader(storedUri))) {
      throw new StorageException(
          "this server references %d objects in %s, but its object store is %s; restore the options object-store.uri and object-store.endpoint, or give up those objects by deleting the file '%s' in each data directory"
              .formatted(
                  keys.size(), storedUri, uri.isEmpty() ? "not set" : uri, FileNames.REFERENCES));
    }
    LOG.warn("Ignoring a file of {} references, whose first line is corrupt", keys.size());
    return List.of();
  }
}
