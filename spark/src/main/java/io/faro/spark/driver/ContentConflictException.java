package io.faro.spark.driver;

/** A stage attempt cannot start, because its job would combine two contents of a shuffle. */
final class ContentConflictException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  ContentConflictException(String message) {
    super(message);
  }
}
