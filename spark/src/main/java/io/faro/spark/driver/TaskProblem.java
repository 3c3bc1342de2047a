package io.faro.spark.driver;

/** What makes a task ask the driver whether its shuffle has moved. */
enum TaskProblem {
  /** A server has answered that the application has ended, which its driver may not know. */
  APPLICATION_ENDED,
  READ_FAILED,
  WRITE_STALLED,
  WRITE_FAILED,
  OUT_OF_SPACE
}
