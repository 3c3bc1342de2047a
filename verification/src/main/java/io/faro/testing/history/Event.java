package io.faro.testing.history;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.faro.core.Durability;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One entry of a history: what a client did and observed, or a fault that the harness injected.
 *
 * <p>A job is one shuffle, and its name is unique in the history. The order of events has no
 * meaning, so histories from several machines are merged by concatenation. Times are milliseconds
 * of any one clock, real or simulated.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "event")
@JsonSubTypes({
  @JsonSubTypes.Type(Event.JobStart.class),
  @JsonSubTypes.Type(Event.Attempt.class),
  @JsonSubTypes.Type(Event.Commit.class),
  @JsonSubTypes.Type(Event.Read.class),
  @JsonSubTypes.Type(Event.Wait.class),
  @JsonSubTypes.Type(Event.JobEnd.class),
  @JsonSubTypes.Type(Event.Fault.class)
})
public sealed interface Event {
  /** An event that belongs to one job. */
  sealed interface JobEvent extends Event {
    String job();
  }

  record JobStart(String job, long timeMillis, Durability durability) implements JobEvent {}

  /**
   * A map attempt that has ended.
   *
   * @param saved whether the client reported all blocks as saved; false without a failure if the
   *     job aborted the attempt on purpose
   * @param written one entry for each nonempty partition
   * @param acknowledgements from {@link AcknowledgementTap} at the time of the client's report, or
   *     null if the traffic was not observed
   */
  record Attempt(
      String job,
      Interval time,
      int mapIndex,
      long attemptId,
      boolean saved,
      List<Content> written,
      @Nullable List<Acknowledgement> acknowledgements,
      @Nullable Failure failure)
      implements JobEvent {}

  /** An attempt that the driver accepted as the output of its map. */
  record Commit(String job, long attemptId) implements JobEvent {}

  /**
   * A read that has ended. It started after every map in {@code maps} was committed.
   *
   * @param delivered the bytes that the client returned, also if it failed afterwards
   * @param failure null if the client reported the end of the data
   */
  record Read(
      String job,
      Interval time,
      Range partitions,
      Range maps,
      List<Content> delivered,
      @Nullable Failure failure)
      implements JobEvent {}

  /**
   * An interval in which the job waited only for Faro, for work that takes a negligible time in a
   * healthy cluster. The 5 s limits apply to these intervals, so a history of an overloaded cluster
   * has none.
   */
  record Wait(String job, Interval time, Operation operation) implements JobEvent {}

  /**
   * The end of a job.
   *
   * @param failure a failure outside attempts and reads, such as that of a registration
   */
  record JobEnd(String job, long timeMillis, @Nullable Failure failure) implements JobEvent {}

  /**
   * An injected fault or planned operation, from its start until the cluster had recovered.
   *
   * @param lastDamageMillis the fault destroys no data of a job that starts after this time
   */
  record Fault(String kind, String target, Interval time, Impact impact, long lastDamageMillis)
      implements Event {
    /** Creates a fault that may destroy data until its end. */
    public Fault(String kind, String target, Interval time, Impact impact) {
      this(kind, target, time, impact, time.endMillis());
    }
  }

  enum Operation {
    WRITE,
    READ
  }

  /** A time interval that includes both ends. */
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  record Interval(long startMillis, long endMillis) {
    public long computeLengthMillis() {
      return endMillis - startMillis;
    }

    public boolean overlaps(Interval other) {
      return startMillis <= other.endMillis && other.startMillis <= endMillis;
    }
  }

  /** The indexes from {@code start}, inclusive, to {@code end}, exclusive. */
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  record Range(int start, int end) {
    public boolean contains(int index) {
      return start <= index && index < end;
    }
  }

  /** The length and CRC32C of the bytes of one attempt and partition, in order. */
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  record Content(long attemptId, int partition, long byteCount, int checksum) {}

  /**
   * The blocks of an attempt that the same servers acknowledged.
   *
   * @param synced whether at least one of the servers acknowledged from disk
   */
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  record Acknowledgement(List<Integer> serverIds, boolean synced, int blockCount, long byteCount) {}

  /** An exception that the client threw. */
  record Failure(Type type, String message) {
    public enum Type {
      DATA_LOSS,
      DATA_UNAVAILABLE,
      OTHER
    }
  }
}
