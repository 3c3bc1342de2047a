package io.faro.testing.faults;

import io.faro.core.Durability;
import io.faro.testing.load.JobSpec;
import java.time.Duration;
import java.util.Random;
import picocli.CommandLine.Option;

/** The options of a {@link RecordedLoad}, and the jobs that they describe. */
final class LoadOptions {
  private static final int MIN_JOB_BYTES = 1 << 10;
  private static final int MAX_JOB_BYTES = 16 << 20;
  private static final int MAX_MAP_COUNT = 12;
  private static final int MAX_PARTITION_COUNT = 48;
  private static final int READ_TASK_COUNT = 4;

  @Option(names = "--job-rate", description = "Jobs per second. A job has 1.7 MB on average.")
  private double jobsPerSecond = 6;

  @Option(names = "--disk-fraction", description = "The share of jobs with disk durability.")
  private double diskFraction = 0.25;

  @Option(
      names = "--max-idle-time",
      description = "The longest time for which an attempt stays open or a shuffle stays unread.")
  private Duration maxIdleTime = Duration.ofSeconds(60);

  boolean usesDiskDurability() {
    return diskFraction > 0;
  }

  Duration drawArrivalGap(Random random) {
    if (!(jobsPerSecond > 0)) {
      throw new IllegalArgumentException("--job-rate must be positive, got " + jobsPerSecond);
    }
    return Duration.ofNanos((long) (random.nextExponential() / jobsPerSecond * 1e9));
  }

  Durability drawDurability(Random random) {
    return random.nextDouble() < diskFraction ? Durability.DISK : Durability.REPLICATED;
  }

  JobSpec drawJob(Random random) {
    long idleMillis = maxIdleTime.toMillis();
    return new JobSpec(
        random.nextLong(),
        (int) drawLogUniform(random, 1, MAX_MAP_COUNT),
        (int) drawLogUniform(random, 1, MAX_PARTITION_COUNT),
        drawLogUniform(random, MIN_JOB_BYTES, MAX_JOB_BYTES),
        READ_TASK_COUNT,
        new JobSpec.Skew(random.nextDouble(1.5), 0),
        new JobSpec.Pacing(
            drawLogUniform(random, 10, idleMillis),
            drawLogUniform(random, 100, idleMillis),
            drawLogUniform(random, 1_000, idleMillis)),
        new JobSpec.ExtraAttempts(0.15, 0.15));
  }

  private static long drawLogUniform(Random random, long min, long max) {
    return (long) (min * Math.pow((max + 1.0) / min, random.nextDouble()));
  }
}
