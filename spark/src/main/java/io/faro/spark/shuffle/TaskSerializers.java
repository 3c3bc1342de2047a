package io.faro.spark.shuffle;

import io.faro.spark.codec.RowSerializer;
import java.util.LinkedHashMap;
import java.util.Map;
import org.apache.spark.serializer.KryoSerializer;
import org.apache.spark.serializer.Serializer;

/**
 * Chooses the serializer of a task.
 *
 * <p>It shares one {@link KryoSerializer}, and thus its pool of Kryo instances, between a process's
 * tasks of a shuffle. Each task deserializes its own copy, whose first use takes milliseconds.
 * Other serializers may hold task state and are not shared. Thread-safe.
 */
public final class TaskSerializers {
  private static final int MAX_SHUFFLE_COUNT = 64;

  /** Kryo resolves classes with the context class loader of the task that created it. */
  private record Key(int shuffleId, ClassLoader classLoader) {}

  private final Map<Key, Serializer> serializers =
      new LinkedHashMap<>(16, 0.75f, true) {
        @Override
        protected boolean removeEldestEntry(Map.Entry<Key, Serializer> eldest) {
          return size() > MAX_SHUFFLE_COUNT;
        }
      };

  public synchronized Serializer getSerializer(FaroShuffleHandle handle) {
    Serializer serializer = handle.dependency().serializer();
    if (serializer.getClass().getName().equals(RowSerializer.REPLACED_CLASS)) {
      return RowSerializer.replace(serializer);
    }
    if (serializer.getClass() != KryoSerializer.class) {
      return serializer;
    }
    Key key = new Key(handle.shuffleId(), Thread.currentThread().getContextClassLoader());
    return serializers.computeIfAbsent(key, ignored -> serializer);
  }

  public synchronized void removeShuffle(int shuffleId) {
    serializers.keySet().removeIf(key -> key.shuffleId() == shuffleId);
  }
}
