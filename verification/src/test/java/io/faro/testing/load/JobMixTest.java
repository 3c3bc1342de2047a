package io.faro.testing.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class JobMixTest {
  private static final Duration PERIOD = Duration.ofSeconds(60);
  private static final JobMix MIX = new JobMix(1, PERIOD, 29e6, 10);

  @Test
  void seedDeterminesJobs() {
    assertThat(MIX.generateArrivals())
        .isEqualTo(new JobMix(1, PERIOD, 29e6, 10).generateArrivals())
        .isNotEqualTo(new JobMix(2, PERIOD, 29e6, 10).generateArrivals());
  }

  @Test
  void shardsAddUpToByteRateWithDistinctJobs() {
    List<JobSpec> jobs =
        IntStream.range(0, 4)
            .boxed()
            .flatMap(index -> listJobs(MIX.getShard(index, 4)).stream())
            .toList();

    assertThat(jobs).hasSize(600).extracting(JobSpec::seed).doesNotHaveDuplicates();
    assertThat(jobs.stream().mapToLong(job -> new JobData(job).getByteCount()).sum())
        .isCloseTo(60 * 29_000_000L, withinPercentage(2));
  }

  @Test
  void largestPercentOfJobsCarriesMostBytes() {
    List<Long> sizes = listJobs(MIX).stream().map(JobSpec::byteCount).sorted().toList();

    assertThat(sizes.stream().skip(594).mapToLong(size -> size).sum())
        .isGreaterThan(30 * 29_000_000L);
  }

  @Test
  void computeTimeIsShorterThanPeriod() {
    assertThat(listJobs(MIX))
        .extracting(JobSpec::pacing)
        .allMatch(
            pacing ->
                pacing.mapMillis() + pacing.readDelayMillis() + pacing.reduceMillis()
                    < PERIOD.toMillis());
  }

  private static List<JobSpec> listJobs(JobMix mix) {
    return mix.generateArrivals().stream().map(JobMix.Arrival::job).toList();
  }
}
