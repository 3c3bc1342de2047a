package io.faro.testing.load;

import io.faro.core.Hashing;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import org.apache.commons.math3.distribution.NormalDistribution;

/**
 * One period of a seeded job mix: log-normal sizes, Zipf partitions, and failed and speculative
 * attempts. {@link OpenLoopLoad} repeats the period, so every job has undisturbed runs to compare
 * with. Each job's compute time is shorter than the period.
 *
 * @param bytesPerSecond the mean rate of committed bytes, before replication
 * @param extraJobs arrive at the start of each period, in addition to these rates
 */
public record JobMix(
    long seed,
    Duration period,
    double bytesPerSecond,
    double jobsPerSecond,
    List<JobSpec> extraJobs) {
  /** Without the size limit, the largest 1% of the jobs would carry 82% of the bytes. */
  private static final double SIZE_SIGMA = 3.24;

  /** The write rate of the largest job, as a share of the mean rate of all jobs. */
  private static final double MAX_JOB_RATE_SHARE = 0.25;

  /** The share of the jobs whose arrivals are spread evenly, to keep the total rate steady. */
  private static final double LARGE_JOB_FRACTION = 0.02;

  private static final double GOLDEN_RATIO = 0.6180339887498949;
  private static final int MIN_JOB_COUNT = 10;
  private static final int MIN_JOB_BYTES = 1024;
  private static final int MIN_TASK_COUNT = 8;
  private static final int MAX_TASK_COUNT = 200;
  private static final int WIDE_PARTITIONS_PER_MAP = 10;
  private static final JobSpec.Skew SKEW = new JobSpec.Skew(0.8, 0);
  private static final JobSpec.ExtraAttempts EXTRA_ATTEMPTS = new JobSpec.ExtraAttempts(0.03, 0.03);

  /** A job and its offset from the start of each period. */
  public record Arrival(long offsetMillis, JobSpec job) {}

  public JobMix {
    if (!(bytesPerSecond > 0 && jobsPerSecond * period.toMillis() / 1000 >= MIN_JOB_COUNT)) {
      throw new IllegalArgumentException(
          "a job mix needs a positive byte rate and %d jobs per period, got %s bytes/s and %s jobs/s over %d s"
              .formatted(MIN_JOB_COUNT, bytesPerSecond, jobsPerSecond, period.toSeconds()));
    }
  }

  public JobMix(long seed, Duration period, double bytesPerSecond, double jobsPerSecond) {
    this(seed, period, bytesPerSecond, jobsPerSecond, List.of());
  }

  /** Returns this mix with a job that is written throughout each period, by concurrent maps. */
  public JobMix withWideJob(int mapCount, long byteCount) {
    JobSpec job =
        JobSpec.ofUniform(~seed, mapCount, WIDE_PARTITIONS_PER_MAP * mapCount, byteCount, mapCount)
            .withPacing(new JobSpec.Pacing(period.toMillis(), 0, period.toMillis() / 2));
    return new JobMix(seed, period, bytesPerSecond, jobsPerSecond, List.of(job));
  }

  /** Returns part {@code index} of {@code count} independent mixes that add up to these rates. */
  public JobMix getShard(int index, int count) {
    return new JobMix(
        Hashing.combine(seed, index), period, bytesPerSecond / count, jobsPerSecond / count);
  }

  /** Returns the jobs of one period, in order of arrival. */
  public List<Arrival> generateArrivals() {
    SplittableRandom random = new SplittableRandom(seed);
    long periodMillis = period.toMillis();
    double[] sizes = computeSizes((int) Math.round(jobsPerSecond * periodMillis / 1000));
    double phase = random.nextDouble();
    List<Arrival> arrivals = new ArrayList<>();
    for (int rank = 0; rank < sizes.length; rank++) {
      boolean large = rank < sizes.length * LARGE_JOB_FRACTION;
      double fraction = large ? (phase + rank * GOLDEN_RATIO) % 1 : random.nextDouble();
      arrivals.add(
          new Arrival((long) (fraction * periodMillis), generateJob((long) sizes[rank], random)));
    }
    extraJobs.forEach(job -> arrivals.add(new Arrival(0, job)));
    arrivals.sort(Comparator.comparingLong(Arrival::offsetMillis));
    return arrivals;
  }

  /**
   * Returns descending, evenly spaced quantiles of the size distribution. Unlike a random sample of
   * so heavy a tail, they give every seed the same total.
   */
  private double[] computeSizes(int jobCount) {
    double periodBytes = bytesPerSecond * period.toMillis() / 1000;
    double maxJobBytes = periodBytes * MAX_JOB_RATE_SHARE / 2;
    NormalDistribution normal = new NormalDistribution(null, 0, SIZE_SIGMA);
    double[] sizes = new double[jobCount];
    Arrays.setAll(
        sizes, rank -> Math.exp(-normal.inverseCumulativeProbability((rank + 0.5) / jobCount)));
    double remainingBytes = periodBytes;
    double remainingWeight = Arrays.stream(sizes).sum();
    for (int rank = 0; rank < jobCount; rank++) {
      double weight = sizes[rank];
      sizes[rank] = Math.min(maxJobBytes, remainingBytes * weight / remainingWeight);
      remainingBytes -= sizes[rank];
      remainingWeight -= weight;
    }
    return sizes;
  }

  private JobSpec generateJob(long byteCount, SplittableRandom random) {
    long periodMillis = period.toMillis();
    int taskCount =
        (int) Math.min(MAX_TASK_COUNT, MIN_TASK_COUNT + Math.sqrt(byteCount / 65_536.0));
    long maxShortMillis = Math.min(8000, periodMillis / 6);
    long mapMillis =
        Math.max(
            random.nextLong(maxShortMillis / 2, maxShortMillis),
            Math.round(1000 * byteCount / (bytesPerSecond * MAX_JOB_RATE_SHARE)));
    JobSpec.Pacing pacing =
        new JobSpec.Pacing(mapMillis, random.nextLong(maxShortMillis), mapMillis / 2);
    return new JobSpec(
        random.nextLong(),
        taskCount,
        2 * taskCount,
        Math.max(MIN_JOB_BYTES, byteCount),
        taskCount,
        SKEW,
        pacing,
        EXTRA_ATTEMPTS);
  }
}
