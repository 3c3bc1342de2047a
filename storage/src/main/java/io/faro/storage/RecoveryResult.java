package io.faro.storage;

import java.time.Duration;
import java.util.List;

/**
 * What a store found when it opened.
 *
 * @param recoveredIncarnation the incarnation that {@link BlockStore#stop} named, if its checkpoint
 *     and all its segments were found; otherwise 0, and blocks may be missing
 * @param stoppedIncarnation the one that the newest checkpoint names, even if blocks are missing
 * @param restoredBuffer whether the store took over the cache of that incarnation
 * @param problems missing disks and corrupt files, for the operator
 */
public record RecoveryResult(
    ServerIdentity identity,
    long recoveredIncarnation,
    long stoppedIncarnation,
    boolean restoredBuffer,
    long blockCount,
    long storedBytes,
    Duration duration,
    List<String> problems) {}
