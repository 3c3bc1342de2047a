package io.faro.spark.shuffle;

import io.faro.client.ShuffleHandle;
import java.io.IOException;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.util.Objects;
import org.apache.spark.ShuffleDependency;
import org.apache.spark.scheduler.MapStatus;
import org.apache.spark.shuffle.BaseShuffleHandle;
import org.jspecify.annotations.Nullable;

/** Spark serializes the handle anew for each stage attempt, and sends it to every task. */
public final class FaroShuffleHandle extends BaseShuffleHandle<Object, Object, Object> {
  /** Increase it with each change of what a driver and its executors exchange. */
  private static final long serialVersionUID = 2L;

  /** The driver's state of the shuffle. */
  public interface Owner {
    /** Runs before each stage attempt. Returns the placement that its tasks use. */
    Placement prepareStageAttempt();

    /** Returns the hash of the only map statuses that the attempt's tasks may read. */
    long getPinnedHash();
  }

  private final DigestMode digestMode;

  /** Null in the copy of a task's copy, which a record may contain. Spark cannot serialize it. */
  private transient @Nullable TaskReport taskReport;

  /** Null in a task's copy. */
  private final transient @Nullable Owner owner;

  private volatile @Nullable Placement placement;
  private volatile long pinnedHash;

  public FaroShuffleHandle(
      ShuffleDependency<Object, Object, Object> dependency,
      DigestMode digestMode,
      TaskReport taskReport,
      Owner owner) {
    super(taskReport.getShuffleId(), dependency);
    this.digestMode = digestMode;
    this.taskReport = taskReport;
    this.owner = owner;
  }

  public Placement getPlacement() {
    refreshPlacement();
    return Objects.requireNonNull(placement);
  }

  public ShuffleHandle getClientHandle() {
    return getPlacement().decodeClientHandle();
  }

  public DigestMode getDigestMode() {
    return digestMode;
  }

  public TaskReport getTaskReport() {
    return Objects.requireNonNull(taskReport);
  }

  /** Returns whether {@code statuses} have the content that the stage attempt was started with. */
  public boolean isPinnedContent(MapStatus[] statuses) {
    return digestMode == DigestMode.NONE
        || owner != null
        || statuses.length == 0
        || MapLocations.hashStatuses(statuses) == pinnedHash;
  }

  private void refreshPlacement() {
    if (owner != null) {
      placement = owner.prepareStageAttempt();
      pinnedHash = owner.getPinnedHash();
    }
  }

  private void writeObject(ObjectOutputStream output) throws IOException {
    refreshPlacement();
    output.defaultWriteObject();
    output.writeObject(owner == null ? null : taskReport);
  }

  private void readObject(ObjectInputStream input) throws IOException, ClassNotFoundException {
    input.defaultReadObject();
    taskReport = (TaskReport) input.readObject();
  }
}
