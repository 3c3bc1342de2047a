package io.faro.spark.write;

import com.esotericsoftware.kryo.Kryo;
import com.esotericsoftware.kryo.Registration;
import com.esotericsoftware.kryo.Serializer;
import com.esotericsoftware.kryo.io.Input;
import com.esotericsoftware.kryo.io.Output;
import com.esotericsoftware.kryo.serializers.CollectionSerializer;
import com.esotericsoftware.kryo.serializers.MapSerializer;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Hashtable;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Makes Kryo write the entries of a hash table with enum keys in a fixed order. An enum's hash code
 * differs between JVMs, so equal tables would have different digests. The format stays Kryo's.
 */
final class EnumTableSerializer extends Serializer<Object> {
  private static final List<Class<?>> TABLE_CLASSES =
      List.of(HashMap.class, HashSet.class, Hashtable.class, ConcurrentHashMap.class);

  private static final Comparator<Object> KEY_ORDER =
      Comparator.comparing(key -> ((Enum<?>) key).name())
          .thenComparing(key -> ((Enum<?>) key).getDeclaringClass().getName());

  private final Serializer<Object> delegate;

  private EnumTableSerializer(Serializer<Object> delegate) {
    super(delegate.getAcceptsNull(), delegate.isImmutable());
    this.delegate = delegate;
  }

  /** Wraps Kryo's own serializers of hash tables, unless they are wrapped already. */
  @SuppressWarnings("unchecked") // A registration has a raw serializer.
  static void install(Kryo kryo) {
    for (Class<?> type : TABLE_CLASSES) {
      Registration registration =
          kryo.isRegistrationRequired()
              ? kryo.getClassResolver().getRegistration(type)
              : kryo.getRegistration(type);
      if (registration != null
          && (registration.getSerializer().getClass() == MapSerializer.class
              || registration.getSerializer().getClass() == CollectionSerializer.class)) {
        registration.setSerializer(new EnumTableSerializer(registration.getSerializer()));
      }
    }
  }

  @Override
  public void write(Kryo kryo, Output output, Object table) {
    Object ordered = table;
    if (table instanceof Map<?, ?> map && hasOnlyEnums(map.keySet())) {
      Map<Object, Object> sorted = new TreeMap<>(KEY_ORDER);
      sorted.putAll(map);
      ordered = sorted;
    } else if (table instanceof Collection<?> keys && hasOnlyEnums(keys)) {
      ordered = keys.stream().sorted(KEY_ORDER).toList();
    }
    delegate.write(kryo, output, ordered);
  }

  private static boolean hasOnlyEnums(Collection<?> keys) {
    for (Object key : keys) {
      if (!(key instanceof Enum)) {
        return false;
      }
    }
    return true;
  }

  @Override
  public Object read(Kryo kryo, Input input, Class<Object> type) {
    return delegate.read(kryo, input, type);
  }

  @Override
  public Object copy(Kryo kryo, Object original) {
    return delegate.copy(kryo, original);
  }

  @Override
  @SuppressWarnings("rawtypes") // Kryo's signature.
  public void setGenerics(Kryo kryo, Class[] generics) {
    delegate.setGenerics(kryo, generics);
  }
}
