package io.faro.spark.shuffle;

import io.faro.client.ShuffleHandle;
import java.io.IOException;
import java.io.ObjectOutputStream;
import java.util.Objects;
import org.apache.spark.ShuffleDependency;
import org.apache.spark.shuffle.BaseShuffleHandle;
import org.jspecify.annotations.Nullable;

/** Spark serializes the handle anew for each stage attempt, and sends it to every task. */
public final class FaroShuffleHandle extends BaseShuffleHandle<Object, Object, Object> {
  private static final long serialVersionUID = 1L;

  /** The driver's state of the shuffle. */
  public interface Owner {
    /** Runs before each stage attempt. Returns the placement that its tasks use. */
    Placement prepareStageAttempt();
  }

  private final DigestMode digestMode;
  private final ReadDigest readDigest;

  /** Null in a task's copy. */
  private final transient @Nullable Owner owner;

  private volatile @Nullable Placement placement;

  public FaroShuffleHandle(
      ShuffleDependency<Object, Object, Object> dependency,
      DigestMode digestMode,
      ReadDigest readDigest,
      Owner owner) {
    super(readDigest.getShuffleId(), dependency);
    this.digestMode = digestMode;
    this.readDigest = readDigest;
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

  public ReadDigest getReadDigest() {
    return readDigest;
  }

  private void refreshPlacement() {
    if (owner != null) {
      placement = owner.prepareStageAttempt();
    }
  }

  private void writeObject(ObjectOutputStream output) throws IOException {
    refreshPlacement();
    output.defaultWriteObject();
  }
}
