package io.faro.testing.history;

import io.faro.testing.history.Event.Content;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32C;

/**
 * Summarizes the bytes of one attempt or one read. The result does not depend on how the bytes are
 * divided into calls. Not thread-safe.
 */
public final class ContentRecorder {
  private static final class Summary {
    final CRC32C crc = new CRC32C();
    long byteCount;
  }

  private final Map<StreamId, Summary> summaries = new LinkedHashMap<>();

  /** Appends the remaining bytes of {@code bytes}, without moving its position. */
  public void add(long attemptId, int partition, ByteBuffer bytes) {
    if (bytes.hasRemaining()) {
      Summary summary =
          summaries.computeIfAbsent(new StreamId(attemptId, partition), id -> new Summary());
      summary.byteCount += bytes.remaining();
      summary.crc.update(bytes.duplicate());
    }
  }

  public List<Content> getContents() {
    return summaries.entrySet().stream()
        .map(
            entry ->
                new Content(
                    entry.getKey().attemptId(),
                    entry.getKey().partition(),
                    entry.getValue().byteCount,
                    (int) entry.getValue().crc.getValue()))
        .toList();
  }
}
