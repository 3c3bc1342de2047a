package io.faro.spark.driver;

import io.faro.spark.compat.SparkVersions;
import java.nio.charset.StandardCharsets;
import java.util.regex.Pattern;
import org.apache.spark.api.python.PythonRDD;
import org.apache.spark.scheduler.ActiveJob;
import org.apache.spark.scheduler.JobListener;
import org.apache.spark.scheduler.ResultStage;

/**
 * Detects a PySpark {@code count} of 0, which {@code sortByKey} {@link EmbeddedContent embeds} by
 * returning its input unsorted. The call site does not identify the caller: it is absent or stale
 * while another thread runs an action. Confined to the scheduler's thread.
 */
final class EmptyCountListener implements JobListener {
  private static final Pattern COUNT_FUNCTION = Pattern.compile("RDD\\.count\\.<locals>");

  /** These actions count the output of their function, and discard the count. */
  private static final Pattern FOREACH_FUNCTION =
      Pattern.compile("RDD\\.foreach(Partition)?\\.<locals>");

  /** A pickled list of one integer, as a nonzero BININT1, a BININT2, a BININT or a LONG1. */
  private static final Pattern POSITIVE_COUNT_PICKLE =
      Pattern.compile("(?s)\\x80.\\x95.{8}]\\x94(K[^\\x00]|M..|J....|\\x8A.+)a\\.");

  private final JobListener delegate;
  private final Runnable emptyCountAction;
  private int remainingTaskCount;
  private boolean hasRecords;

  private EmptyCountListener(ActiveJob job, Runnable emptyCountAction) {
    this.delegate = job.listener();
    this.emptyCountAction = emptyCountAction;
    this.remainingTaskCount = job.numPartitions() - job.numFinished();
  }

  /**
   * If {@code stage} is such a count, runs {@code emptyCountAction} before its job returns, unless
   * a task's result is recognized as positive.
   */
  static void attachToCount(ResultStage stage, Runnable emptyCountAction) {
    if (stage.activeJob().isDefined()
        && stage.rdd() instanceof PythonRDD python
        && PythonFunctions.mayContainName(python, COUNT_FUNCTION)
        && !PythonFunctions.mayContainName(python, FOREACH_FUNCTION)) {
      ActiveJob job = stage.activeJob().get();
      SparkVersions.setField(job, "listener", new EmptyCountListener(job, emptyCountAction));
    }
  }

  @Override
  public void taskSucceeded(int index, Object result) {
    hasRecords |= isPositiveCount(result);
    if (--remainingTaskCount == 0 && !hasRecords) {
      emptyCountAction.run();
    }
    delegate.taskSucceeded(index, result);
  }

  @Override
  public void jobFailed(Exception exception) {
    delegate.jobFailed(exception);
  }

  private static boolean isPositiveCount(Object result) {
    return result instanceof byte[][] batches
        && batches.length == 1
        && POSITIVE_COUNT_PICKLE
            .matcher(new String(batches[0], StandardCharsets.ISO_8859_1))
            .matches();
  }
}
