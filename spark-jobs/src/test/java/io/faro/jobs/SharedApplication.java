package io.faro.jobs;

import java.util.Optional;
import org.apache.spark.SparkConf;
import org.apache.spark.sql.SparkSession;

/** In a driver's JVM: an application that outlives a test, because executors are slow to start. */
final class SharedApplication {
  /** Two executor processes with one task slot and a heap of 512 MiB each. */
  static final String TWO_EXECUTORS = "local-cluster[2,1,512]";

  private static Optional<SparkSession> session = Optional.empty();

  private SharedApplication() {}

  static synchronized SparkSession getOrStart(SparkConf conf) {
    if (session.isEmpty()) {
      conf.setMaster(TWO_EXECUTORS).set("spark.executor.memory", "512m");
      session = Optional.of(SparkSession.builder().config(conf).getOrCreate());
    }
    return session.get();
  }

  static synchronized void stop() {
    session.ifPresent(SparkSession::stop);
    session = Optional.empty();
  }
}
