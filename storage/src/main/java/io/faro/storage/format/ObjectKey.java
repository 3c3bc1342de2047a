package io.faro.storage.format;

import io.faro.core.FeatureLevel;
import io.faro.core.ShuffleKey;
import io.faro.core.placement.GroupPlacement;
import io.faro.storage.GroupKey;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The key of an object, which holds the index and then the blocks of one run. The key contains the
 * run's descriptor, so a listing is a complete manifest, and cannot disagree with the objects.
 *
 * @param ownerId one of the {@link io.faro.core.OwnerIds} of the uploader's cluster
 * @param run its id is random, and only makes the key unique
 */
public record ObjectKey(String clusterId, int uploaderId, long ownerId, RunDescriptor run) {
  private static final int MAGIC = 0xFA20_4F42;
  private static final Pattern KEY = Pattern.compile("([^/]+)/(\\d{1,10})/[-\\d]+\\.([-\\w]+)");

  /** Returns the prefix of the directories of a cluster's servers. */
  public static String formatClusterPrefix(String clusterId) {
    return clusterId + "/";
  }

  /** Returns the prefix of the objects that a server has uploaded. */
  public static String formatServerPrefix(String clusterId, int uploaderId) {
    return formatClusterPrefix(clusterId) + uploaderId + "/";
  }

  /** Returns the prefix of the objects of {@code group} that a server has uploaded. */
  public static String formatGroupPrefix(String clusterId, int uploaderId, GroupKey group) {
    GroupPlacement placement = group.placement();
    return formatServerPrefix(clusterId, uploaderId)
        + group.applicationId()
        + "-"
        + placement.shuffleId()
        + "-"
        + placement.startPartition()
        + "-"
        + placement.splitLevel()
        + "-"
        + placement.slot()
        + ".";
  }

  /** Returns nothing unless {@code key} is a result of {@link #format}. */
  public static Optional<ObjectKey> parse(String key) {
    Matcher matcher = KEY.matcher(key);
    if (!matcher.matches()) {
      return Optional.empty();
    }
    try {
      ByteBuffer encoded = ByteBuffer.wrap(Base64.getUrlDecoder().decode(matcher.group(3)));
      int uploaderId = Integer.parseInt(matcher.group(2));
      ObjectKey decoded =
          Formats.decode(
              encoded,
              MAGIC,
              0,
              body ->
                  new ObjectKey(
                      matcher.group(1), uploaderId, body.getLong(), RunDescriptor.decode(body)));
      return Optional.of(decoded).filter(parsed -> parsed.format().equals(key));
    } catch (CorruptDataException | IllegalArgumentException | UnsupportedFormatException e) {
      return Optional.empty();
    }
  }

  public String format() {
    ByteBuffer encoded =
        Formats.allocate(MAGIC, FeatureLevel.V0_3_0, Long.BYTES + RunDescriptor.BYTES);
    run.encode(encoded.putLong(ownerId));
    return formatGroupPrefix(
            clusterId, uploaderId, new GroupKey(run.applicationId(), run.placement()))
        + Base64.getUrlEncoder().withoutPadding().encodeToString(Formats.seal(encoded, 0).array());
  }

  public ShuffleKey getShuffle() {
    return new ShuffleKey(run.applicationId(), run.placement().shuffleId());
  }
}
