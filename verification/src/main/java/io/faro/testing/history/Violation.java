package io.faro.testing.history;

/** A promise that one job's events contradict. */
public record Violation(Guarantee promise, String job, String evidence) {
  @Override
  public String toString() {
    return promise + " in job " + job + ": " + evidence;
  }
}
