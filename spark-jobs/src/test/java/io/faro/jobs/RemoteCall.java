package io.faro.jobs;

import java.io.Serializable;
import org.apache.spark.SparkConf;
import org.apache.spark.sql.SparkSession;

/** Runs a test's lambda in the driver's JVM. */
final class RemoteCall implements DriverJob {
  /** Gets the settings with which the JVM was started. */
  interface Body extends Serializable {
    Serializable call(SparkConf conf) throws Exception;
  }

  @Override
  public Serializable run(SparkSession initialSession, Serializable argument) throws Exception {
    // Each test starts an application with its own settings.
    if (!initialSession.sparkContext().isStopped()) {
      initialSession.stop();
    }
    SparkConf conf = initialSession.sparkContext().getConf();
    return ((Body) argument).call(conf.remove("spark.app.id").remove("spark.driver.port"));
  }
}
