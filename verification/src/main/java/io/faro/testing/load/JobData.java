package io.faro.testing.load;

import io.faro.core.Hashing;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.SplittableRandom;

/**
 * The bytes of a job. The output of one map for one partition is a window into a shared pool of
 * random bytes, at an offset that depends on job, map, partition and attempt. Generating it costs
 * nothing, checking it costs one comparison, and it is incompressible. Thread-safe.
 */
public final class JobData {
  /** The largest {@code length} of {@link #getChunk}. */
  public static final int MAX_CHUNK_BYTES = 1 << 20;

  /** A prime, so that a block delivered at a wrong offset never matches. */
  private static final int POOL_PERIOD = 4_194_301;

  private static final byte[] POOL = createPool();

  /** What happens to a map besides its committed attempt. */
  public enum ExtraAttempt {
    NONE,
    FAILED,
    SPECULATIVE
  }

  private final JobSpec job;
  private final int largestPartition;
  private final double[] meanLengths;

  public JobData(JobSpec job) {
    this.job = job;
    int partitionCount = job.partitionCount();
    this.largestPartition = Math.floorMod(Hashing.combine(job.seed(), -1), partitionCount);
    this.meanLengths = new double[partitionCount];
    for (int rank = 0; rank < partitionCount; rank++) {
      meanLengths[(largestPartition + rank) % partitionCount] =
          Math.pow(rank + 1, -job.skew().zipfExponent());
    }
    double mapBytes = (double) job.byteCount() / job.mapCount();
    double scale = mapBytes * (1 - job.skew().hotFraction()) / Arrays.stream(meanLengths).sum();
    Arrays.setAll(meanLengths, partition -> meanLengths[partition] * scale);
    meanLengths[largestPartition] += mapBytes * job.skew().hotFraction();
  }

  public int getLargestPartition() {
    return largestPartition;
  }

  /** Returns the length of a map's output for a partition: 50% to 150% of the partition's mean. */
  public long getLength(int mapIndex, int partition) {
    return Math.round(
        meanLengths[partition] * (0.5 + toFraction(computeHash(mapIndex, partition))));
  }

  /** Returns the exact size of the committed output. */
  public long getByteCount() {
    long byteCount = 0;
    for (int mapIndex = 0; mapIndex < job.mapCount(); mapIndex++) {
      for (int partition = 0; partition < job.partitionCount(); partition++) {
        byteCount += getLength(mapIndex, partition);
      }
    }
    return byteCount;
  }

  public ExtraAttempt getExtraAttempt(int mapIndex) {
    double draw = toFraction(computeHash(mapIndex, -1)) - job.extraAttempts().failedFraction();
    if (draw < 0) {
      return ExtraAttempt.FAILED;
    }
    return draw < job.extraAttempts().speculativeFraction()
        ? ExtraAttempt.SPECULATIVE
        : ExtraAttempt.NONE;
  }

  /**
   * Returns {@code length} bytes from {@code offset} of a map's output for a partition, as a view
   * of a shared array that the caller must not modify.
   *
   * @param committed false for the map's extra attempt, whose bytes differ
   */
  public ByteBuffer getChunk(
      int mapIndex, int partition, boolean committed, long offset, int length) {
    long start = Hashing.combine(computeHash(mapIndex, partition), committed ? 1 : 0) >>> 2;
    return ByteBuffer.wrap(POOL, (int) ((start + offset) % POOL_PERIOD), length);
  }

  private long computeHash(int mapIndex, int partition) {
    return Hashing.combine(Hashing.combine(job.seed(), mapIndex), partition);
  }

  private static double toFraction(long hash) {
    return (hash >>> 11) * 0x1.0p-53;
  }

  private static byte[] createPool() {
    byte[] pool = new byte[POOL_PERIOD + MAX_CHUNK_BYTES];
    new SplittableRandom(0).nextBytes(pool);
    System.arraycopy(pool, 0, pool, POOL_PERIOD, MAX_CHUNK_BYTES);
    return pool;
  }
}
