package io.faro.jobs;

import io.faro.testing.spark.SparkEngine.Query;
import io.faro.testing.spark.SparkEngine.QueryResult;
import java.io.Serializable;
import java.util.List;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;

/** Runs a {@link Query} in a new session. */
final class QueryJob implements DriverJob {
  @Override
  public Serializable run(SparkSession sharedSession, Serializable argument) {
    SparkSession session = sharedSession.newSession();
    List<String> statements = ((Query) argument).statements();
    statements.subList(0, statements.size() - 1).forEach(session::sql);
    Dataset<Row> result = session.sql(statements.get(statements.size() - 1));
    long value = result.collectAsList().get(0).getLong(0);
    return new QueryResult(value, result.queryExecution().executedPlan().toString());
  }
}
