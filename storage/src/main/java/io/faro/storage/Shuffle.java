package io.faro.storage;

import io.faro.core.ShuffleKey;
import io.faro.core.placement.GroupPlacement;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A shuffle's groups in a store. Guarded by the store lock. */
final class Shuffle {
  final Application application;
  final ShuffleKey key;
  final Map<GroupPlacement, Group> groups = new LinkedHashMap<>();
  long storedBytes;
  long deletedBelowAttemptId;
  long lastDeletionNanos;

  /** Whether a reader has asked for blocks. */
  boolean read;

  Shuffle(Application application, ShuffleKey key) {
    this.application = application;
    this.key = key;
  }

  List<Run> listRuns() {
    return groups.values().stream().flatMap(group -> group.runs.values().stream()).toList();
  }

  @Nullable Run findRun(long runId) {
    for (Group group : groups.values()) {
      Run run = group.runs.get(runId);
      if (run != null) {
        return run;
      }
    }
    return null;
  }
}
