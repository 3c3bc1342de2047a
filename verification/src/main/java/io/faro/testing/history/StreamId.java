package io.faro.testing.history;

/** Identifies the bytes that one attempt wrote to one partition. */
record StreamId(long attemptId, int partition) {
  static StreamId of(Event.Content content) {
    return new StreamId(content.attemptId(), content.partition());
  }
}
