package io.faro.coordinator.raft;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a Ratis directory survive a crash: it adds the syncs that Ratis omits, and repairs the
 * states from which Ratis cannot continue.
 */
final class StorageRepair {
  private static final Logger LOG = LoggerFactory.getLogger(StorageRepair.class);
  private static final Pattern SEGMENT_NAME =
      Pattern.compile("log_(inprogress_)?(\\d+)(?:-(\\d+))?");

  private final Path groupDirectory;
  private final Path logDirectory;

  StorageRepair(Path groupDirectory) {
    this.groupDirectory = groupDirectory;
    this.logDirectory = groupDirectory.resolve("current");
  }

  /**
   * Ratis installs a snapshot by moving the directory of the old ones away, and then the new in.
   */
  void restoreMovedSnapshots() throws IOException {
    Path snapshotDirectory = groupDirectory.resolve("sm");
    List<Path> movedDirectories = listFiles(groupDirectory, Pattern.compile("sm\\.tmp.*"));
    if (!movedDirectories.isEmpty()
        && listFiles(snapshotDirectory, Pattern.compile(".*")).isEmpty()) {
      Files.deleteIfExists(snapshotDirectory);
      // The names end with the time of the move.
      Files.move(
          movedDirectories.stream().max(Comparator.naturalOrder()).orElseThrow(),
          snapshotDirectory);
    }
  }

  /** Truncates the open segment at an invalid entry, if {@code force} or a crash explains it. */
  void truncateOpenSegment(boolean force) throws IOException {
    for (Path file : listFiles(logDirectory, Pattern.compile("log_inprogress_\\d+"))) {
      OpenSegment segment = new OpenSegment(file);
      if (!force) {
        segment.checkTailIsTorn(hasPeers());
      }
      segment.truncateInvalidTail();
    }
  }

  /** Deletes the segments before a gap that the snapshot covers. Ratis cannot continue a gap. */
  void deleteSegmentsBeforeGap(long snapshotIndex) throws IOException {
    List<Path> segments =
        listFiles(logDirectory, SEGMENT_NAME).stream()
            .sorted(Comparator.comparingLong(StorageRepair::parseFirstIndex))
            .toList();
    long nextIndex = snapshotIndex + 1;
    int deletedCount = segments.size();
    while (deletedCount > 0
        && (nextIndex > snapshotIndex + 1
            || readLastIndex(segments.get(deletedCount - 1)) + 1 >= nextIndex)) {
      nextIndex = parseFirstIndex(segments.get(--deletedCount));
    }
    for (Path segment : segments.subList(0, deletedCount)) {
      LOG.warn("Deleting {}, because it ends before the snapshot at {}", segment, snapshotIndex);
      Files.delete(segment);
      syncLogDirectory();
    }
  }

  /** Ratis replaces the file of its term and vote by a rename, and does not sync the directory. */
  void syncLogDirectory() throws IOException {
    syncPath(logDirectory);
  }

  /** Ratis replaces the old snapshots by the received one, and syncs nothing. */
  void syncReceivedSnapshots() throws IOException {
    try (Stream<Path> paths = Files.walk(groupDirectory.resolve("tmp"))) {
      for (Path path : paths.toList()) {
        syncPath(path);
      }
    }
  }

  void syncGroupDirectory() throws IOException {
    syncPath(groupDirectory);
  }

  static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }

  private boolean hasPeers() {
    Path file = logDirectory.resolve(StoredPeers.FILE_NAME);
    return Files.notExists(file) || StoredPeers.readPeers(file).size() > 1;
  }

  private static long parseFirstIndex(Path segment) {
    return Long.parseLong(matchName(segment).group(2));
  }

  private static long readLastIndex(Path segment) throws IOException {
    Matcher name = matchName(segment);
    return name.group(3) != null
        ? Long.parseLong(name.group(3))
        : parseFirstIndex(segment) + new OpenSegment(segment).getValidEntryCount() - 1;
  }

  private static Matcher matchName(Path segment) {
    Matcher name = SEGMENT_NAME.matcher(segment.getFileName().toString());
    if (!name.matches()) {
      throw new IllegalArgumentException(segment + " is not a log segment");
    }
    return name;
  }

  private static List<Path> listFiles(Path directory, Pattern namePattern) throws IOException {
    if (Files.notExists(directory)) {
      return List.of();
    }
    try (Stream<Path> paths = Files.list(directory)) {
      return paths
          .filter(path -> namePattern.matcher(path.getFileName().toString()).matches())
          .toList();
    }
  }
}
