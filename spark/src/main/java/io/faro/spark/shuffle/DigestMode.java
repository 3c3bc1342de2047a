package io.faro.spark.shuffle;

/** What the content digest of a shuffle's map attempts covers. */
public enum DigestMode {
  NONE,
  RECORDS,
  /** The rows inside the pickled batches of a PySpark RDD. */
  PICKLED_ROWS
}
