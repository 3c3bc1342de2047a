package io.faro.storage;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * What a store found when it opened.
 *
 * @param recoveredIncarnation the incarnation that {@link BlockStore#stop} named, if its checkpoint
 *     and all its segments were found; otherwise 0, and blocks may be missing
 * @param restoredBuffer whether the store took over the cache of that incarnation
 * @param problems missing disks and corrupt files, for the operator
 * @param mountPoints the mount point of each data directory; its own path if it is absent
 */
public record RecoveryResult(
    ServerIdentity identity,
    long recoveredIncarnation,
    boolean restoredBuffer,
    long blockCount,
    long storedBytes,
    Duration duration,
    List<String> problems,
    Map<Path, Path> mountPoints) {}
