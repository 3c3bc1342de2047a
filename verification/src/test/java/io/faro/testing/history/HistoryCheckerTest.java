package io.faro.testing.history;

import static io.faro.core.Durability.DISK;
import static io.faro.core.Durability.REPLICATED;
import static io.faro.testing.history.Guarantee.EXACTLY_ONCE;
import static io.faro.testing.history.Guarantee.EXPLICIT_LOSS;
import static io.faro.testing.history.Guarantee.JOB_DELAY_LIMIT;
import static io.faro.testing.history.Guarantee.NO_FAILED_JOB;
import static io.faro.testing.history.Guarantee.ONE_SAVED_ATTEMPT_COMMITS;
import static io.faro.testing.history.Guarantee.ONLY_COMMITTED_DATA;
import static io.faro.testing.history.Guarantee.READ_WAIT_LIMIT;
import static io.faro.testing.history.Guarantee.SAVED_DATA_SURVIVES;
import static io.faro.testing.history.Guarantee.SAVED_MEANS_ACKNOWLEDGED;
import static io.faro.testing.history.Guarantee.WRITE_REDIRECT_LIMIT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.faro.core.Durability;
import io.faro.testing.history.Event.Acknowledgement;
import io.faro.testing.history.Event.Attempt;
import io.faro.testing.history.Event.Commit;
import io.faro.testing.history.Event.Content;
import io.faro.testing.history.Event.Failure;
import io.faro.testing.history.Event.Fault;
import io.faro.testing.history.Event.Interval;
import io.faro.testing.history.Event.JobEnd;
import io.faro.testing.history.Event.JobStart;
import io.faro.testing.history.Event.Operation;
import io.faro.testing.history.Event.Range;
import io.faro.testing.history.Event.Read;
import io.faro.testing.history.Event.Wait;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HistoryCheckerTest {
  private static final String JOB = "job";
  private static final Interval WRITE_TIME = new Interval(100, 200);
  private static final Interval IDLE_TIME = new Interval(300, 400);
  private static final Interval READ_TIME = new Interval(500, 600);
  private static final Range ALL = new Range(0, 2);

  /** Attempt 10 of map 0 and attempt 11 of map 1 commit. Attempt 12 of map 1 does not. */
  private static final Content FIRST = newContent(10, 0, 1, 2, 3);

  private static final Content SECOND = newContent(11, 1, 4, 5);
  private static final Content SPECULATIVE = newContent(12, 1, 4, 5);
  private static final Failure LOSS = new Failure(Failure.Type.DATA_LOSS, "lost partition 1");
  private static final Failure UNAVAILABLE =
      new Failure(Failure.Type.DATA_UNAVAILABLE, "partition 1 is unavailable");
  private static final Failure OTHER = new Failure(Failure.Type.OTHER, "error in partition 1");

  @Test
  void acceptsCompleteReadsOfAnyRange() {
    assertThat(check(newRead(null, SECOND, FIRST))).isEmpty();
    assertThat(check(new Read(JOB, READ_TIME, new Range(0, 1), ALL, List.of(FIRST), null)))
        .isEmpty();
    assertThat(check(new Read(JOB, READ_TIME, ALL, new Range(1, 2), List.of(SECOND), null)))
        .isEmpty();
  }

  @Test
  void withdrawnDisksExcuseOnlyALossErrorBeforeTheirReturn() {
    Read read = newRead(LOSS);

    assertThat(check(DISK, newFault(Impact.ONE_COPY_WITHDRAWN, READ_TIME), read)).isEmpty();
    assertThat(check(DISK, newFault(Impact.ONE_COPY_WITHDRAWN, IDLE_TIME), read))
        .containsExactly(SAVED_DATA_SURVIVES);
    assertThat(check(newFault(Impact.ONE_COPY_WITHDRAWN, READ_TIME), read))
        .containsExactly(SAVED_DATA_SURVIVES);
  }

  @Test
  void rejectsMissingRepeatedReorderedAndChangedBytesAfterAnyFault() {
    Fault fault = newFault(Impact.ALL_COPIES_ERASED, READ_TIME);
    assertThat(check(fault, newRead(null, FIRST))).containsExactly(EXACTLY_ONCE);
    for (int[] bytes : new int[][] {{4}, {4, 5, 4, 5}, {5, 4}, {4, 6}}) {
      assertThat(check(fault, newRead(null, FIRST, newContent(11, 1, bytes))))
          .containsExactly(EXACTLY_ONCE);
    }
    assertThat(check(fault, newRead(LOSS, newContent(11, 1, 4, 6)))).containsExactly(EXACTLY_ONCE);
  }

  @Test
  void rejectsDataOfUncommittedAttemptsAndOtherRanges() {
    assertThat(check(newRead(null, FIRST, SECOND, SPECULATIVE)))
        .containsExactly(ONLY_COMMITTED_DATA);
    assertThat(check(new Read(JOB, READ_TIME, ALL, new Range(0, 1), List.of(FIRST, SECOND), null)))
        .containsExactly(ONLY_COMMITTED_DATA);
    assertThat(check(new Read(JOB, READ_TIME, new Range(0, 1), ALL, List.of(FIRST, SECOND), null)))
        .containsExactly(ONLY_COMMITTED_DATA);
  }

  @Test
  void rejectsSecondAndUnsavedCommits() {
    Attempt aborted = new Attempt(JOB, WRITE_TIME, 2, 13, false, List.of(), null, null);
    assertThat(check(new Commit(JOB, 12))).containsExactly(ONE_SAVED_ATTEMPT_COMMITS);
    assertThat(check(aborted)).isEmpty();
    assertThat(check(aborted, new Commit(JOB, 13))).containsExactly(ONE_SAVED_ATTEMPT_COMMITS);
  }

  @Test
  void requiresTwoMemoryCopiesOrOneDiskCopyOfEveryByte() {
    assertThat(check(newAttempt(List.of(1, 2), false, 3))).isEmpty();
    assertThat(check(newAttempt(List.of(1), true, 3))).isEmpty();
    for (Attempt attempt :
        List.of(
            newAttempt(List.of(), false, 3),
            newAttempt(List.of(1), false, 3),
            newAttempt(List.of(1, 1), false, 3),
            newAttempt(List.of(1, 2), false, 2))) {
      assertThat(check(attempt)).containsExactly(SAVED_MEANS_ACKNOWLEDGED);
    }
    assertThat(check(DISK, newAttempt(List.of(1, 2), false, 3)))
        .containsExactly(SAVED_MEANS_ACKNOWLEDGED);
  }

  @Test
  void allowsLossOnlyIfEveryCopyWasDamagedDuringTheJob() {
    Read read = newRead(LOSS);
    for (Impact impact : List.of(Impact.MASKED, Impact.OUTAGE, Impact.LONG_OUTAGE)) {
      assertThat(check(DISK, newFault(impact, READ_TIME), read))
          .containsExactly(SAVED_DATA_SURVIVES);
    }
    Fault oneCopy = newFault(Impact.ONE_COPY_ERASED, IDLE_TIME);
    assertThat(check(oneCopy, read)).containsExactly(SAVED_DATA_SURVIVES);
    assertThat(check(DISK, oneCopy, read)).isEmpty();
    assertThat(check(newFault(Impact.ALL_COPIES_ERASED, IDLE_TIME), read)).isEmpty();
    Fault recovering = new Fault("fault", "", new Interval(0, 400), Impact.ALL_COPIES_ERASED, 99);
    assertThat(check(recovering, read)).containsExactly(SAVED_DATA_SURVIVES);
    for (Interval time : List.of(new Interval(0, 99), new Interval(601, 700))) {
      assertThat(check(newFault(Impact.ALL_COPIES_ERASED, time), read))
          .containsExactly(SAVED_DATA_SURVIVES);
    }
  }

  @Test
  void requiresALossErrorThatNamesThePartitionBeforeAnyData() {
    Fault fault = newFault(Impact.ALL_COPIES_ERASED, IDLE_TIME);
    for (Read read :
        List.of(
            newRead(LOSS, FIRST),
            newRead(OTHER),
            newRead(UNAVAILABLE),
            newRead(new Failure(Failure.Type.DATA_LOSS, "shuffle 1 is lost")),
            newRead(new Failure(Failure.Type.DATA_LOSS, "lost partition 17")))) {
      assertThat(check(fault, read)).containsExactly(EXPLICIT_LOSS);
    }
    assertThat(check(newFault(Impact.ALL_COPIES_ERASED, READ_TIME), newRead(LOSS, FIRST)))
        .isEmpty();
    assertThat(check(newFault(Impact.ALL_COPIES_CORRUPTED, IDLE_TIME), newRead(LOSS, FIRST)))
        .isEmpty();
  }

  @Test
  void allowsFailuresOnlyDuringALongOutage() {
    Interval time = new Interval(0, 1000);
    for (Event failed :
        List.of(
            newRead(UNAVAILABLE),
            new Attempt(JOB, WRITE_TIME, 2, 13, false, List.of(), null, OTHER),
            new JobEnd(JOB, 700, OTHER))) {
      assertThat(check(newFault(Impact.OUTAGE, time), failed)).containsExactly(NO_FAILED_JOB);
      assertThat(check(newFault(Impact.LONG_OUTAGE, time), failed)).isEmpty();
    }
  }

  @Test
  void rejectsAJobThatDoesNotEnd() {
    assertThat(check(new JobStart("other", 0, REPLICATED))).containsExactly(NO_FAILED_JOB);
  }

  @Test
  void limitsTheReadWait() {
    List<Content> contents = List.of(FIRST, SECOND);
    assertThat(check(new Read(JOB, new Interval(0, 120_000), ALL, ALL, contents, null))).isEmpty();
    assertThat(check(new Read(JOB, new Interval(0, 120_001), ALL, ALL, contents, null)))
        .containsExactly(READ_WAIT_LIMIT);
  }

  @Test
  void limitsDelaysUnlessEveryServerIsDown() {
    Interval time = new Interval(0, 5_001);
    Fault crash = newFault(Impact.MASKED, time);
    Wait write = new Wait(JOB, time, Operation.WRITE);
    Wait read = new Wait(JOB, time, Operation.READ);
    assertThat(check(crash, write, read)).containsExactly(WRITE_REDIRECT_LIMIT, JOB_DELAY_LIMIT);
    assertThat(check(DISK, crash, write, read)).containsExactly(WRITE_REDIRECT_LIMIT);
    assertThat(check(DISK, read)).containsExactly(JOB_DELAY_LIMIT);
    assertThat(check(newFault(Impact.OUTAGE, time), write, read)).isEmpty();
  }

  @Test
  void saturatedDisksExcuseOnlyTheDelayOfALargeRead() {
    Interval time = new Interval(500, 9_000);
    Fault burst = newFault(Impact.SATURATED_DISKS, time);
    Wait write = new Wait(JOB, time, Operation.WRITE);
    Wait read = new Wait(JOB, time, Operation.READ);
    Content large = newContent(13, 0, new int[(1 << 20) + 1]);
    Event attempt = new Attempt(JOB, WRITE_TIME, 2, 13, true, List.of(large), null, null);
    Event commit = new Commit(JOB, 13);
    Event largeRead = new Read(JOB, time, ALL, new Range(2, 3), List.of(large), null);

    assertThat(check(burst, attempt, commit, largeRead, read, write))
        .containsExactly(WRITE_REDIRECT_LIMIT);
    assertThat(check(attempt, commit, largeRead, read)).containsExactly(JOB_DELAY_LIMIT);
    assertThat(check(DISK, burst, newRead(null, FIRST, SECOND), read))
        .containsExactly(JOB_DELAY_LIMIT);
    assertThat(check(burst, newRead(UNAVAILABLE))).containsExactly(NO_FAILED_JOB);
  }

  @Test
  void addsTheDelaysOfOneFault() {
    Wait write = new Wait(JOB, new Interval(0, 2_600), Operation.WRITE);
    Wait read = new Wait(JOB, new Interval(3_000, 5_600), Operation.READ);
    assertThat(check(newFault(Impact.MASKED, new Interval(0, 9_000)), write, read))
        .containsExactly(JOB_DELAY_LIMIT);
    assertThat(
            check(
                newFault(Impact.MASKED, write.time()),
                newFault(Impact.MASKED, read.time()),
                write,
                read))
        .isEmpty();
  }

  @Test
  void addsTheDelaysOfAFaultThatTheNextOneFollowsImmediately() {
    Wait write = new Wait(JOB, new Interval(0, 2_600), Operation.WRITE);
    Wait read = new Wait(JOB, new Interval(3_000, 5_600), Operation.READ);
    Fault first = newFault(Impact.MASKED, new Interval(0, 9_000));
    assertThat(check(first, newFault(Impact.MASKED, new Interval(9_000, 12_000)), write, read))
        .containsExactly(JOB_DELAY_LIMIT);
    assertThat(check(first, newFault(Impact.MASKED, new Interval(3_000, 12_000)), write, read))
        .isEmpty();
  }

  @Test
  void mergesFilesAndRejectsTruncatedOrRepeatedOnes(@TempDir Path directory) throws IOException {
    List<Event> events =
        newHistory(
            DISK,
            newAttempt(List.of(1, 2), true, 3),
            newRead(LOSS, FIRST),
            new Wait(JOB, READ_TIME, Operation.READ),
            newFault(Impact.ONE_COPY_CORRUPTED, IDLE_TIME));
    Path first = directory.resolve("first.jsonl");
    Path second = directory.resolve("second.jsonl");
    try (HistoryFile firstFile = new HistoryFile(first);
        HistoryFile secondFile = new HistoryFile(second)) {
      events.subList(0, 3).forEach(firstFile);
      events.subList(3, events.size()).forEach(secondFile);
    }
    assertThat(HistoryFile.read(List.of(first, second))).isEqualTo(events);
    assertThatThrownBy(() -> HistoryChecker.findViolations(HistoryFile.read(List.of(first, first))))
        .hasMessageContaining("2 JobStart events");
    Files.writeString(second, Files.readString(second).substring(0, 20));
    assertThatThrownBy(() -> HistoryFile.read(List.of(second)))
        .hasMessageContaining(second.toString());
  }

  private static List<Guarantee> check(Event... events) {
    return check(REPLICATED, events);
  }

  private static List<Guarantee> check(Durability durability, Event... events) {
    return HistoryChecker.findViolations(newHistory(durability, events)).stream()
        .map(Violation::promise)
        .toList();
  }

  private static List<Event> newHistory(Durability durability, Event... events) {
    List<Event> history = new ArrayList<>();
    history.add(new JobStart(JOB, 100, durability));
    history.add(new Attempt(JOB, WRITE_TIME, 0, 10, true, List.of(FIRST), null, null));
    history.add(new Attempt(JOB, WRITE_TIME, 1, 11, true, List.of(SECOND), null, null));
    history.add(new Attempt(JOB, WRITE_TIME, 1, 12, true, List.of(SPECULATIVE), null, null));
    history.add(new Commit(JOB, 10));
    history.add(new Commit(JOB, 11));
    history.add(new JobEnd(JOB, 700, null));
    history.addAll(List.of(events));
    return history;
  }

  private static Attempt newAttempt(List<Integer> serverIds, boolean synced, long pushedBytes) {
    Acknowledgement acknowledgement = new Acknowledgement(serverIds, synced, 1, pushedBytes);
    List<Content> written = List.of(newContent(13, 0, 1, 2, 3));
    return new Attempt(JOB, WRITE_TIME, 2, 13, true, written, List.of(acknowledgement), null);
  }

  private static Read newRead(Failure failure, Content... delivered) {
    return new Read(JOB, READ_TIME, ALL, ALL, List.of(delivered), failure);
  }

  private static Fault newFault(Impact impact, Interval time) {
    return new Fault("fault", "server-1", time, impact);
  }

  private static Content newContent(long attemptId, int partition, int... bytes) {
    ContentRecorder recorder = new ContentRecorder();
    for (int value : bytes) {
      recorder.add(attemptId, partition, ByteBuffer.wrap(new byte[] {(byte) value}));
    }
    return recorder.getContents().get(0);
  }
}
