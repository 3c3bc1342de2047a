package io.faro.jobs;

import java.io.Serializable;
import org.apache.spark.sql.SparkSession;

/** A job that {@link DriverMain} runs by name. It needs a constructor without parameters. */
interface DriverJob {
  Serializable run(SparkSession session, Serializable argument) throws Exception;
}
