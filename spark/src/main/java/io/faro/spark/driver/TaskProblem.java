package io.faro.spark.driver;

/** What makes a task ask the driver whether its shuffle has moved. */
enum TaskProblem {
  READ_FAILED,
  WRITE_STALLED,
  WRITE_FAILED,
  OUT_OF_SPACE
}
