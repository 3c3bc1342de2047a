package io.faro.jobs;

import io.faro.core.Hashing;
import io.faro.testing.load.JobData;
import io.faro.testing.load.JobData.ExtraAttempt;
import io.faro.testing.load.JobSpec;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import scala.Tuple2;

/**
 * Cuts the bytes of {@link JobData} into records and verifies them in any order. A key consists of
 * partition, map index and record index.
 */
final class BenchmarkRecords {
  private static final int RECORD_BYTES = 1000;
  private static final int FIELD_BITS = 21;
  private static final int FIELD_MASK = (1 << FIELD_BITS) - 1;
  private static final int MAX_CACHED_JOBS = 256;

  /** Building a {@link JobData} would be a large part of a short task. */
  private static final Map<JobSpec, JobData> cachedData =
      Collections.synchronizedMap(
          new LinkedHashMap<>() {
            @Override
            protected boolean removeEldestEntry(Map.Entry<JobSpec, JobData> eldest) {
              return size() > MAX_CACHED_JOBS;
            }
          });

  private BenchmarkRecords() {}

  static void checkLimits(JobSpec job) {
    long maxRecordIndex = 2 * job.byteCount() / job.mapCount() / RECORD_BYTES;
    if (Math.max(Math.max(job.mapCount(), job.partitionCount()), maxRecordIndex) > FIELD_MASK) {
      throw new IllegalArgumentException(job + " exceeds the " + FIELD_BITS + "-bit key fields");
    }
  }

  static int getPartition(long key) {
    return (int) (key >> (2 * FIELD_BITS));
  }

  private static long createKey(long partition, long mapIndex, long recordIndex) {
    return partition << (2 * FIELD_BITS) | mapIndex << FIELD_BITS | recordIndex;
  }

  static Iterator<Tuple2<Long, byte[]>> generate(JobSpec job, int mapIndex, int attemptNumber) {
    return new Generator(job, mapIndex, attemptNumber);
  }

  /** Returns the byte count of {@code records} if they are exactly those of {@code partition}. */
  static OptionalLong verify(JobSpec job, int partition, Iterator<Tuple2<Long, byte[]>> records) {
    JobData data = cachedData.computeIfAbsent(job, JobData::new);
    boolean matches = true;
    long byteCount = 0;
    long keyHashSum = 0;
    while (records.hasNext()) {
      Tuple2<Long, byte[]> record = records.next();
      long key = record._1();
      int mapIndex = (int) (key >> FIELD_BITS) & FIELD_MASK;
      long offset = (key & FIELD_MASK) * RECORD_BYTES;
      int length = record._2().length;
      matches &=
          data.getChunk(mapIndex, partition, true, offset, length)
              .equals(ByteBuffer.wrap(record._2()));
      byteCount += length;
      keyHashSum += Hashing.combine(key, length);
    }
    for (int mapIndex = 0; mapIndex < job.mapCount(); mapIndex++) {
      long remaining = data.getLength(mapIndex, partition);
      for (int recordIndex = 0; remaining > 0; recordIndex++, remaining -= RECORD_BYTES) {
        keyHashSum -=
            Hashing.combine(
                createKey(partition, mapIndex, recordIndex), Math.min(remaining, RECORD_BYTES));
      }
    }
    return matches && keyHashSum == 0 ? OptionalLong.of(byteCount) : OptionalLong.empty();
  }

  /** Emits one record per partition in turn, as hash partitioning interleaves them. */
  private static final class Generator implements Iterator<Tuple2<Long, byte[]>> {
    /** With shorter sleeps, the wake-ups of hundreds of tasks saturate a small machine. */
    private static final long MIN_SLEEP_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private final JobData data;
    private final int mapIndex;
    private final ExtraAttempt extraAttempt;
    private final long[] lengths;
    private final int[] unfinishedPartitions;
    private final double computeNanosPerByte;
    private int unfinishedCount;
    private int readIndex;
    private int writeIndex;
    private int recordIndex;
    private long remainingBytes;
    private double pendingComputeNanos;

    Generator(JobSpec job, int mapIndex, int attemptNumber) {
      this.data = cachedData.computeIfAbsent(job, JobData::new);
      this.mapIndex = mapIndex;
      this.extraAttempt = attemptNumber == 0 ? data.getExtraAttempt(mapIndex) : ExtraAttempt.NONE;
      this.lengths = new long[job.partitionCount()];
      this.unfinishedPartitions = new int[job.partitionCount()];
      for (int partition = 0; partition < lengths.length; partition++) {
        lengths[partition] = data.getLength(mapIndex, partition);
        remainingBytes += lengths[partition];
        if (lengths[partition] > 0) {
          unfinishedPartitions[unfinishedCount++] = partition;
        }
      }
      this.computeNanosPerByte = job.pacing().mapMillis() * 1e6 / Math.max(remainingBytes, 1);
      if (extraAttempt == ExtraAttempt.FAILED) {
        remainingBytes /= 2;
      }
    }

    @Override
    public boolean hasNext() {
      if (remainingBytes <= 0 && extraAttempt != ExtraAttempt.NONE) {
        throw new IllegalStateException("planned failure of map " + mapIndex);
      }
      return remainingBytes > 0;
    }

    @Override
    public Tuple2<Long, byte[]> next() {
      if (!hasNext()) {
        throw new NoSuchElementException();
      }
      if (readIndex == unfinishedCount) {
        unfinishedCount = writeIndex;
        readIndex = 0;
        writeIndex = 0;
        recordIndex++;
      }
      int partition = unfinishedPartitions[readIndex++];
      long offset = (long) recordIndex * RECORD_BYTES;
      byte[] value = new byte[(int) Math.min(lengths[partition] - offset, RECORD_BYTES)];
      if (offset + value.length < lengths[partition]) {
        unfinishedPartitions[writeIndex++] = partition;
      }
      data.getChunk(mapIndex, partition, extraAttempt == ExtraAttempt.NONE, offset, value.length)
          .get(value);
      remainingBytes -= value.length;
      pendingComputeNanos += value.length * computeNanosPerByte;
      if (pendingComputeNanos >= MIN_SLEEP_NANOS || remainingBytes <= 0) {
        LockSupport.parkNanos((long) pendingComputeNanos);
        pendingComputeNanos = 0;
      }
      return new Tuple2<>(createKey(partition, mapIndex, recordIndex), value);
    }
  }
}
