package io.faro.jobs;

import java.util.Map;
import java.util.Optional;
import org.apache.spark.SparkConf;
import org.apache.spark.sql.SparkSession;

/** In a driver's JVM: an application that outlives a test, because executors are slow to start. */
final class SharedApplication {
  /** Two executor processes with one task slot and a heap of 512 MiB each. */
  private static final String TWO_EXECUTORS = "local-cluster[2,1,512]";

  private static Optional<SparkSession> session = Optional.empty();
  private static Map<String, String> sessionSettings = Map.of();

  private SharedApplication() {}

  static synchronized SparkSession getOrStart(SparkConf conf, Map<String, String> settings) {
    if (session.isEmpty() || !settings.equals(sessionSettings)) {
      stop();
      sessionSettings = settings;
      conf.setMaster(TWO_EXECUTORS).set("spark.executor.memory", "512m");
      settings.forEach((key, value) -> conf.set(key, value));
      session = Optional.of(SparkSession.builder().config(conf).getOrCreate());
    }
    return session.get();
  }

  static synchronized void stop() {
    session.ifPresent(SparkSession::stop);
    session = Optional.empty();
  }
}
