package io.faro.testing.history;

import io.faro.core.Durability;
import io.faro.testing.history.Event.Acknowledgement;
import io.faro.testing.history.Event.Attempt;
import io.faro.testing.history.Event.Commit;
import io.faro.testing.history.Event.Content;
import io.faro.testing.history.Event.Read;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Compares what one job wrote, had acknowledged, committed and read. No fault excuses these. */
final class DataCheck extends JobCheck {
  DataCheck(JobHistory job, Consumer<Violation> violations) {
    super(job, violations);
  }

  @Override
  void run() {
    job.getEvents(Attempt.class).forEach(this::checkAcknowledgements);
    Map<Integer, Attempt> committedByMap = checkCommits();
    job.getEvents(Read.class).forEach(read -> checkRead(read, committedByMap));
  }

  private void checkAcknowledgements(Attempt attempt) {
    List<Acknowledgement> acknowledgements = attempt.acknowledgements();
    if (!attempt.saved() || acknowledgements == null) {
      return;
    }
    for (Acknowledgement acknowledgement : acknowledgements) {
      boolean replicated =
          job.getDurability() == Durability.REPLICATED
              && acknowledgement.serverIds().stream().distinct().count() >= 2;
      if (!replicated && !acknowledgement.synced()) {
        reportViolation(
            Guarantee.SAVED_MEANS_ACKNOWLEDGED,
            "attempt " + attempt.attemptId() + " was reported as saved with " + acknowledgement);
      }
    }
    long writtenBytes = attempt.written().stream().mapToLong(Content::byteCount).sum();
    long pushedBytes = acknowledgements.stream().mapToLong(Acknowledgement::byteCount).sum();
    if (pushedBytes < writtenBytes) {
      reportViolation(
          Guarantee.SAVED_MEANS_ACKNOWLEDGED,
          "attempt %d was reported as saved after pushing %d of %d bytes"
              .formatted(attempt.attemptId(), pushedBytes, writtenBytes));
    }
  }

  private Map<Integer, Attempt> checkCommits() {
    Map<Long, Attempt> attemptsById = new HashMap<>();
    job.getEvents(Attempt.class).forEach(attempt -> attemptsById.put(attempt.attemptId(), attempt));
    Map<Integer, Attempt> committedByMap = new LinkedHashMap<>();
    for (Commit commit : job.getEvents(Commit.class)) {
      Attempt attempt = attemptsById.get(commit.attemptId());
      if (attempt == null || !attempt.saved()) {
        reportViolation(
            Guarantee.ONE_SAVED_ATTEMPT_COMMITS,
            "attempt " + commit.attemptId() + " committed, but was not saved");
        continue;
      }
      Attempt previous = committedByMap.putIfAbsent(attempt.mapIndex(), attempt);
      if (previous != null && previous.attemptId() != attempt.attemptId()) {
        reportViolation(
            Guarantee.ONE_SAVED_ATTEMPT_COMMITS,
            "attempts %d and %d of map %d both committed"
                .formatted(previous.attemptId(), attempt.attemptId(), attempt.mapIndex()));
      }
    }
    return committedByMap;
  }

  private void checkRead(Read read, Map<Integer, Attempt> committedByMap) {
    Map<StreamId, Content> expected = new LinkedHashMap<>();
    committedByMap.values().stream()
        .filter(attempt -> read.maps().contains(attempt.mapIndex()))
        .flatMap(attempt -> attempt.written().stream())
        .filter(content -> read.partitions().contains(content.partition()))
        .forEach(content -> expected.put(StreamId.of(content), content));
    String subject = "the read of " + read.partitions() + " at " + read.time();
    for (Content delivered : read.delivered()) {
      Content written = expected.remove(StreamId.of(delivered));
      if (written == null) {
        reportViolation(
            Guarantee.ONLY_COMMITTED_DATA, subject + " delivered unexpected " + delivered);
      } else if (!written.equals(delivered)
          && (read.failure() == null || delivered.byteCount() >= written.byteCount())) {
        reportViolation(
            Guarantee.EXACTLY_ONCE, subject + " delivered " + delivered + " for " + written);
      }
    }
    if (read.failure() == null && !expected.isEmpty()) {
      reportViolation(
          Guarantee.EXACTLY_ONCE,
          "%s ended normally without %d streams, such as %s"
              .formatted(subject, expected.size(), expected.values().iterator().next()));
    }
  }
}
