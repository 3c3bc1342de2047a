package io.faro.testing.scenario;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.faro.testing.load.JobOutcome;
import io.faro.testing.load.JobRecord;
import io.faro.testing.load.TransferStatistics;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The result of a scenario, printed as its last line. A broken promise makes the exit code 1. A
 * missed target is only listed, because it depends on the machine. Not thread-safe.
 */
public final class Report {
  public static final double PROMISED_REDIRECT_SECONDS = 5;
  public static final double PROMISED_READ_WAIT_SECONDS = 120;

  private static final Logger LOG = LoggerFactory.getLogger(Report.class);
  private static final int MAX_LOGGED_FAILURES = 10;
  private static final MathContext PRECISION = new MathContext(4);

  private final ObjectNode fields = Json.MAPPER.createObjectNode();
  private final List<String> brokenPromises = new ArrayList<>();
  private final List<String> missedTargets = new ArrayList<>();

  public Report(String scenarioName) {
    put("scenario", scenarioName);
    addJobCounts(0, 0, 0);
  }

  /** Sets field {@code name} to the JSON form of {@code value}. */
  public Field put(String name, Object value) {
    fields.putPOJO(name, value);
    return new Field(name, value instanceof Number number ? number.doubleValue() : Double.NaN);
  }

  /** Sets a field to an integer. */
  public Field put(String name, long value) {
    fields.put(name, value);
    return new Field(name, (double) value);
  }

  /** Sets a field to four significant digits, or to null if {@code value} is not finite. */
  public Field put(String name, double value) {
    fields.put(name, Double.isFinite(value) ? roundValue(value) : null);
    return new Field(name, value);
  }

  /** Adds to the three counts that every scenario reports, and that must stay 0. */
  public void addJobCounts(long wrongAnswerCount, long failedJobCount, long recomputedMapCount) {
    addCount("wrong_answers", wrongAnswerCount);
    addCount("failed_jobs", failedJobCount);
    addCount("recomputed_maps", recomputedMapCount);
  }

  /** Counts {@code jobs} and their errors. */
  public void addJobs(Collection<JobRecord> jobs) {
    addCount("jobs", jobs.size());
    for (JobRecord job : jobs) {
      JobOutcome outcome = job.outcome();
      if (outcome != null) {
        addJobCounts(outcome.wrongAnswerCount(), 0, outcome.recomputedMapCount());
      } else if (addCount("failed_jobs", 1) <= MAX_LOGGED_FAILURES) {
        LOG.error("Job with seed {} failed: {}", job.seed(), job.failure());
      }
    }
  }

  /**
   * Reports the longest waits of {@code jobs} against the scenario's targets and Faro's promises,
   * and how far their groups spread. It adds nothing if the engine cannot observe its client.
   */
  public void addTransferStatistics(
      Collection<JobRecord> jobs, double redirectTargetSeconds, double readWaitTargetSeconds) {
    TransferStatistics.mergeAll(jobs)
        .ifPresent(
            statistics -> {
              put("max_write_redirect_s", statistics.maxWriteRedirectSeconds())
                  .expectAtMost(redirectTargetSeconds)
                  .requireAtMost(PROMISED_REDIRECT_SECONDS);
              put("max_read_wait_s", statistics.maxReadWaitSeconds())
                  .expectAtMost(readWaitTargetSeconds)
                  .requireAtMost(PROMISED_READ_WAIT_SECONDS);
              put("max_servers_per_group", statistics.maxServersPerGroup()).expectAtMost(3);
              put("groups", statistics.groupCount());
              put("hot_groups", statistics.hotGroupCount());
            });
  }

  public void addBrokenPromise(String description) {
    brokenPromises.add(description);
  }

  /** Returns the broken promises, nonzero job error counts included. */
  public List<String> getBrokenPromises() {
    List<String> descriptions = new ArrayList<>(brokenPromises);
    for (String name : List.of("wrong_answers", "failed_jobs", "recomputed_maps")) {
      if (fields.get(name).asLong() > 0) {
        descriptions.add(name + " <= 0");
      }
    }
    return descriptions;
  }

  /** Returns one line of JSON. */
  public String toJson() {
    return fields
        .deepCopy()
        .putPOJO("broken_promises", getBrokenPromises())
        .putPOJO("missed_targets", missedTargets)
        .toString();
  }

  public static BigDecimal roundValue(double value) {
    return new BigDecimal(new BigDecimal(value, PRECISION).stripTrailingZeros().toPlainString());
  }

  private long addCount(String name, long count) {
    long total = fields.path(name).asLong() + count;
    fields.put(name, total);
    return total;
  }

  /** A numeric field and its limits. A value that could not be measured violates every limit. */
  public final class Field {
    private final String name;
    private final double value;

    private Field(String name, double value) {
      this.name = name;
      this.value = value;
    }

    /** Records a broken promise unless the value is at most {@code limit}. */
    public Field requireAtMost(double limit) {
      return checkLimit(value <= limit, " <= ", limit, brokenPromises);
    }

    /** Records a broken promise unless the value is at least {@code limit}. */
    public Field requireAtLeast(double limit) {
      return checkLimit(value >= limit, " >= ", limit, brokenPromises);
    }

    /** Records a missed target unless the value is at most {@code limit}. */
    public Field expectAtMost(double limit) {
      return checkLimit(value <= limit, " <= ", limit, missedTargets);
    }

    /** Records a missed target unless the value is at least {@code limit}. */
    public Field expectAtLeast(double limit) {
      return checkLimit(value >= limit, " >= ", limit, missedTargets);
    }

    private Field checkLimit(boolean met, String operator, double limit, List<String> violations) {
      if (!met) {
        violations.add(name + operator + roundValue(limit).toPlainString());
      }
      return this;
    }
  }
}
