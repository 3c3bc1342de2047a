package io.faro.spark.memory;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.Serializable;
import java.util.Arrays;
import java.util.SortedMap;
import org.apache.spark.TaskContext;

/**
 * The grants that the tasks of one attempt of a map stage replay. Every task deserializes all of
 * them, so they are in flat arrays. Immutable.
 */
public final class StageGrants implements Serializable {
  private static final long serialVersionUID = 1L;

  private final int stageId;
  private final int[] mapIndexes;
  private final int[] offsets;
  private final long[] values;

  public StageGrants(int stageId, SortedMap<Integer, MemoryGrants> grantsByMapIndex) {
    this.stageId = stageId;
    this.mapIndexes = grantsByMapIndex.keySet().stream().mapToInt(index -> index).toArray();
    this.offsets = new int[mapIndexes.length + 1];
    LongArrayList allValues = new LongArrayList();
    int index = 0;
    for (MemoryGrants grants : grantsByMapIndex.values()) {
      allValues.addElements(allValues.size(), grants.values);
      offsets[++index] = allValues.size();
    }
    this.values = allValues.toLongArray();
  }

  /** Starts to record a task of the map stage, and to replay its lost attempt if it has one. */
  public void startTask(TaskContext context) throws InterruptedException {
    if (context.stageId() != stageId || GrantRecorder.findRecorder(context).isPresent()) {
      return;
    }
    GrantRecorder recorder = GrantRecorder.install(context);
    int index = Arrays.binarySearch(mapIndexes, context.partitionId());
    if (index >= 0) {
      recorder.startReplay(
          new MemoryGrants(Arrays.copyOfRange(values, offsets[index], offsets[index + 1])),
          context);
    }
  }
}
