package io.faro.testing.load;

import java.io.Serializable;

/**
 * One shuffle job, independent of the engine that runs it. {@link JobData} derives its bytes.
 *
 * @param seed determines the content, the block sizes and which attempts fail or are duplicated
 * @param byteCount the approximate size of the committed output; see {@link JobData#getByteCount}
 * @param taskSlotCount the largest number of map or reduce tasks that run at once
 */
public record JobSpec(
    long seed,
    int mapCount,
    int partitionCount,
    long byteCount,
    int taskSlotCount,
    Skew skew,
    Pacing pacing,
    ExtraAttempts extraAttempts)
    implements Serializable {
  public JobSpec {
    if (mapCount < 1 || partitionCount < 1 || byteCount < 0 || taskSlotCount < 1) {
      throw new IllegalArgumentException(
          "invalid job: mapCount %d, partitionCount %d, byteCount %d, taskSlotCount %d"
              .formatted(mapCount, partitionCount, byteCount, taskSlotCount));
    }
  }

  /** Creates a job with equal partitions, no compute time and one attempt per map. */
  public static JobSpec ofUniform(
      long seed, int mapCount, int partitionCount, long byteCount, int taskSlotCount) {
    return new JobSpec(
        seed,
        mapCount,
        partitionCount,
        byteCount,
        taskSlotCount,
        Skew.NONE,
        Pacing.NONE,
        ExtraAttempts.NONE);
  }

  public JobSpec withSkew(Skew newSkew) {
    return new JobSpec(
        seed, mapCount, partitionCount, byteCount, taskSlotCount, newSkew, pacing, extraAttempts);
  }

  public JobSpec withPacing(Pacing newPacing) {
    return new JobSpec(
        seed, mapCount, partitionCount, byteCount, taskSlotCount, skew, newPacing, extraAttempts);
  }

  /** Returns this job with {@code delayMillis} more between its last commit and its first read. */
  public JobSpec addReadDelay(long delayMillis) {
    return withPacing(
        new Pacing(
            pacing.mapMillis(), pacing.readDelayMillis() + delayMillis, pacing.reduceMillis()));
  }

  public JobSpec withExtraAttempts(ExtraAttempts attempts) {
    return new JobSpec(
        seed, mapCount, partitionCount, byteCount, taskSlotCount, skew, pacing, attempts);
  }

  /**
   * The distribution of bytes over partitions.
   *
   * @param zipfExponent 0 for equal partitions
   * @param hotFraction the share of the bytes that one partition receives in addition
   */
  public record Skew(double zipfExponent, double hotFraction) implements Serializable {
    public static final Skew NONE = new Skew(0, 0);
  }

  /**
   * Compute time, which tasks spend idle. It does not overlap with waits for the shuffle service,
   * so each such wait lengthens the job.
   *
   * @param mapMillis the compute time of one map attempt, spread between its writes
   * @param readDelayMillis the time between the last commit and the first read
   * @param reduceMillis the compute time of the reduce stage, spread between each slot's reads
   */
  public record Pacing(long mapMillis, long readDelayMillis, long reduceMillis)
      implements Serializable {
    public static final Pacing NONE = new Pacing(0, 0, 0);
  }

  /**
   * The shares of maps that have a second attempt, whose bytes differ and must never be read.
   *
   * @param failedFraction the extra attempt writes half of its output and fails
   * @param speculativeFraction the extra attempt writes all of its output and is not committed
   */
  public record ExtraAttempts(double failedFraction, double speculativeFraction)
      implements Serializable {
    public static final ExtraAttempts NONE = new ExtraAttempts(0, 0);
  }
}
