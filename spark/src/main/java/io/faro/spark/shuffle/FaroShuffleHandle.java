package io.faro.spark.shuffle;

import io.faro.client.ShuffleHandle;
import java.io.IOException;
import java.io.ObjectOutputStream;
import org.apache.spark.ShuffleDependency;
import org.apache.spark.shuffle.BaseShuffleHandle;
import org.jspecify.annotations.Nullable;

/** Spark serializes the handle anew for each stage attempt, and sends it to every task. */
public final class FaroShuffleHandle extends BaseShuffleHandle<Object, Object, Object> {
  private static final long serialVersionUID = 1L;

  /** The driver's state of the shuffle. */
  public interface Owner {
    /** Runs before each stage attempt. Returns the encoded client handle that its tasks use. */
    byte[] prepareStageAttempt();
  }

  private final DigestMode digestMode;
  private final ReadDigest readDigest;

  /** Null in a task's copy. */
  private final transient @Nullable Owner owner;

  private byte[] encodedClientHandle = new byte[0];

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

  public ShuffleHandle getClientHandle() {
    return ShuffleHandle.decode(refreshClientHandle());
  }

  public DigestMode getDigestMode() {
    return digestMode;
  }

  public ReadDigest getReadDigest() {
    return readDigest;
  }

  private byte[] refreshClientHandle() {
    if (owner != null) {
      encodedClientHandle = owner.prepareStageAttempt();
    }
    return encodedClientHandle;
  }

  private void writeObject(ObjectOutputStream output) throws IOException {
    refreshClientHandle();
    output.defaultWriteObject();
  }
}
