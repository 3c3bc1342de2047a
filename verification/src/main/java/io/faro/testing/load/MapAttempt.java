package io.faro.testing.load;

import io.faro.client.MapCommit;
import io.faro.client.MapWriter;
import java.util.concurrent.CompletableFuture;

/**
 * Writes one attempt of a map. An attempt with compute time writes in steps. Each step adds a share
 * of every partition and waits until it is saved, so that a small map pushes throughout its life as
 * a full-size one does.
 */
final class MapAttempt {
  private static final int CHUNK_BYTES = 64 << 10;
  private static final long MAX_STEP_MILLIS = 1000;

  private final JobSpec job;
  private final JobData data;
  private final int mapIndex;
  private final boolean committed;
  private final MapWriter writer;
  private final TaskExecutor executor;

  /** {@code committed} selects the bytes of the map's committed attempt, or of its extra one. */
  MapAttempt(
      JobSpec job,
      JobData data,
      int mapIndex,
      boolean committed,
      MapWriter writer,
      TaskExecutor executor) {
    this.job = job;
    this.data = data;
    this.mapIndex = mapIndex;
    this.committed = committed;
    this.writer = writer;
    this.executor = executor;
  }

  /** Writes the whole output, and completes when it is saved. */
  CompletableFuture<MapCommit> writeAll() {
    long mapMillis = job.pacing().mapMillis();
    int stepCount = (int) Math.max(1, (mapMillis + MAX_STEP_MILLIS - 1) / MAX_STEP_MILLIS);
    return executor
        .runTasks(
            stepCount,
            1,
            step ->
                executor
                    .startTimer(computeStepMillis(step, stepCount))
                    .thenCompose(elapsed -> writeStep(step, stepCount, 0, 0)))
        .thenCompose(written -> writer.commit())
        .whenComplete((commit, failure) -> writer.close());
  }

  /** Saves half of the output and aborts. */
  CompletableFuture<Void> writeHalf() {
    return writeStep(0, 2, 0, 0).whenComplete((written, failure) -> writer.close());
  }

  /** Shifts each map's steps by a part of a step, so that a job's maps do not push at once. */
  private long computeStepMillis(int step, int stepCount) {
    long stepMillis = job.pacing().mapMillis() / stepCount;
    long shiftMillis = stepCount == 1 ? 0 : stepMillis * mapIndex / job.mapCount();
    if (step == 0) {
      return stepMillis - shiftMillis;
    }
    return step == stepCount - 1 ? stepMillis + shiftMillis : stepMillis;
  }

  /** Continues a step at {@code startOffset} of {@code startPartition}. */
  private CompletableFuture<Void> writeStep(
      int step, int stepCount, int startPartition, long startOffset) {
    boolean isLastStep = step == stepCount - 1;
    for (int partition = startPartition; partition < job.partitionCount(); partition++) {
      long length = data.getLength(mapIndex, partition);
      long endOffset = length * (step + 1) / stepCount;
      long offset =
          Math.max(length * step / stepCount, partition == startPartition ? startOffset : 0);
      for (; offset < endOffset; offset += CHUNK_BYTES) {
        if (!writer.isWritable()) {
          int nextPartition = partition;
          long nextOffset = offset;
          return writer
              .whenWritable()
              .thenComposeAsync(
                  writable -> writeStep(step, stepCount, nextPartition, nextOffset), executor);
        }
        int chunkLength = (int) Math.min(CHUNK_BYTES, endOffset - offset);
        writer.write(partition, data.getChunk(mapIndex, partition, committed, offset, chunkLength));
      }
      if (isLastStep) {
        writer.finishPartition(partition);
      }
    }
    return isLastStep ? CompletableFuture.completedFuture(null) : writer.flush();
  }
}
