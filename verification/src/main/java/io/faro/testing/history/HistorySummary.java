package io.faro.testing.history;

import io.faro.core.Durability;
import io.faro.testing.history.Event.Attempt;
import io.faro.testing.history.Event.Content;
import io.faro.testing.history.Event.Fault;
import io.faro.testing.history.Event.Read;
import io.faro.testing.history.Event.Wait;
import io.faro.testing.scenario.Percentiles;
import io.faro.testing.scenario.Report;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Checks a history, and reports its violations, its size and the job delay of each fault kind. */
public final class HistorySummary {
  private static final Logger LOG = LoggerFactory.getLogger(HistorySummary.class);
  private static final int MAX_LOGGED_VIOLATIONS = 10;

  /** The kind under which waits that overlap no fault are reported. */
  private static final String NO_FAULT = "none";

  private HistorySummary() {}

  public static void addToReport(List<Event> history, Report report) {
    addViolations(HistoryChecker.findViolations(history), report);
    List<JobHistory> jobs = JobHistory.split(history);
    List<Read> reads = JobHistory.select(history, Read.class);
    report.put("jobs", jobs.size());
    report.put("attempts", JobHistory.select(history, Attempt.class).size());
    report
        .put("complete_reads", reads.stream().filter(r -> r.failure() == null).count())
        .requireAtLeast(1);
    report.put("failed_reads", reads.stream().filter(read -> read.failure() != null).count());
    report.put(
        "delivered_bytes",
        reads.stream()
            .flatMap(read -> read.delivered().stream())
            .mapToLong(Content::byteCount)
            .sum());
    for (Durability durability : Durability.values()) {
      report.put(
          durability.name().toLowerCase(Locale.ROOT) + "_job_delay_s",
          summarizeDelays(jobs.stream().filter(job -> job.getDurability() == durability).toList()));
    }
  }

  private static void addViolations(List<Violation> violations, Report report) {
    report.put("violations", violations.size()).requireAtMost(0);
    Map<Guarantee, List<Violation>> violationsByPromise =
        violations.stream()
            .collect(Collectors.groupingBy(Violation::promise, TreeMap::new, Collectors.toList()));
    violationsByPromise.forEach(
        (promise, group) -> {
          report.addBrokenPromise(promise + " (" + group.size() + " violations)");
          group.stream().limit(MAX_LOGGED_VIOLATIONS).forEach(entry -> LOG.error("{}", entry));
        });
    report.addJobCounts(
        countJobs(violations, Guarantee.EXACTLY_ONCE, Guarantee.ONLY_COMMITTED_DATA),
        countJobs(violations, Guarantee.NO_FAILED_JOB, Guarantee.SAVED_DATA_SURVIVES),
        0);
  }

  private static long countJobs(List<Violation> violations, Guarantee... promises) {
    return violations.stream()
        .filter(violation -> Arrays.asList(promises).contains(violation.promise()))
        .map(Violation::job)
        .distinct()
        .count();
  }

  private static Map<String, Map<String, Number>> summarizeDelays(List<JobHistory> jobs) {
    Map<String, List<Long>> delaysByKind = new TreeMap<>();
    for (JobHistory job : jobs) {
      List<Wait> waits = job.getEvents(Wait.class);
      Map<Fault, Long> delayMillis = DelayCheck.computeDelayMillis(job, waits);
      delayMillis.forEach(
          (fault, millis) -> {
            // After a loss, a job waits for every server, which says nothing about later faults.
            if (job.findLossCauses(fault.time().startMillis() - 1).isEmpty()) {
              delaysByKind.computeIfAbsent(fault.kind(), kind -> new ArrayList<>()).add(millis);
            }
          });
      if (delayMillis.isEmpty()) {
        delaysByKind
            .computeIfAbsent(NO_FAULT, kind -> new ArrayList<>())
            .add(waits.stream().mapToLong(wait -> wait.time().computeLengthMillis()).sum());
      }
    }
    Map<String, Map<String, Number>> summaries = new LinkedHashMap<>();
    delaysByKind.forEach(
        (kind, delays) -> {
          Percentiles seconds = new Percentiles(delays.stream().mapToDouble(delay -> delay / 1e3));
          Map<String, Number> summary = new LinkedHashMap<>();
          summary.put("jobs", seconds.getCount());
          summary.put("p99", seconds.getPercentile(99));
          summary.put("max", seconds.getPercentile(100));
          summaries.put(kind, summary);
        });
    return summaries;
  }
}
