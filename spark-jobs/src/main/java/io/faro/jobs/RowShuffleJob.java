package io.faro.jobs;

import io.faro.testing.spark.SparkEngine.RowShuffle;
import io.faro.testing.spark.SparkEngine.RowShuffleResult;
import java.io.Serializable;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.spark.SparkContext;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerStageCompleted;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;

/**
 * Repartitions rows like those of TPC-H's {@code lineitem}, and retains the shuffle. Adaptive
 * execution coalesces the reads.
 */
final class RowShuffleJob implements DriverJob {
  /** The maps with rows are a sample of a large stage, and the driver must plan for that stage. */
  private static final int EMPTY_MAP_COUNT = 600;

  private static final String QUERY =
      """
      SELECT xxhash64(*) FROM (
        SELECT /*+ REPARTITION(line_id) */
          id AS line_id, a %% 20000000 AS part, b %% 1000000 AS supplier, id %% 7 AS line,
          a %% 50 AS quantity, b %% 10000000 AS price, a %% 11 AS discount, b %% 9 AS tax,
          elt(int(a %% 3) + 1, 'A', 'N', 'R') AS return_flag, if(b %% 2 = 0, 'O', 'F') AS status,
          int(a %% 2500) + 8000 AS ship_date, int(b %% 2500) + 8000 AS commit_date,
          int(a %% 2499) + 8000 AS receipt_date,
          elt(int(b %% 3) + 1, 'DELIVER IN PERSON', 'COLLECT COD', 'TAKE BACK RETURN') AS instruction,
          elt(int(a %% 4) + 1, 'AIR', 'MAIL', 'SHIP', 'TRUCK') AS ship_mode,
          concat('final deposits ', conv(b, 10, 36)) AS comment
        FROM (
          SELECT id, xxhash64(id, %d) & 9223372036854775807 AS a,
            xxhash64(%<d, id) & 9223372036854775807 AS b
          FROM (SELECT id FROM range(0, %d, 1, %d)
            UNION ALL SELECT id FROM range(0, %d, 1, %<d) WHERE xxhash64(id) = 0)))
      """;

  @Override
  public Serializable run(SparkSession sharedSession, Serializable argument)
      throws TimeoutException {
    RowShuffle shuffle = (RowShuffle) argument;
    SparkSession session = sharedSession.newSession();
    session.conf().set("spark.sql.shuffle.partitions", shuffle.partitionCount());
    SparkContext context = session.sparkContext();
    AtomicLong writtenBytes = new AtomicLong();
    SparkListener listener =
        new SparkListener() {
          @Override
          public void onStageCompleted(SparkListenerStageCompleted event) {
            writtenBytes.addAndGet(
                event.stageInfo().taskMetrics().shuffleWriteMetrics().bytesWritten());
          }
        };
    context.addSparkListener(listener);
    try {
      JavaRDD<Row> rowHashes =
          session
              .sql(
                  QUERY.formatted(
                      shuffle.seed(),
                      shuffle.mapCount() * shuffle.rowsPerMap(),
                      shuffle.mapCount(),
                      EMPTY_MAP_COUNT))
              .javaRDD();
      BenchmarkJob.retainShuffles(rowHashes.rdd());
      long checksum = rowHashes.map(row -> row.getLong(0)).fold(0L, Long::sum);
      context.listenerBus().waitUntilEmpty();
      return new RowShuffleResult(checksum, writtenBytes.get());
    } finally {
      context.removeSparkListener(listener);
    }
  }
}
