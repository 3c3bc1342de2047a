package io.faro.spark.write;

import com.esotericsoftware.kryo.Kryo;
import com.esotericsoftware.kryo.Registration;
import com.esotericsoftware.kryo.Serializer;
import com.esotericsoftware.kryo.io.Input;
import com.esotericsoftware.kryo.io.Output;
import com.esotericsoftware.kryo.serializers.CollectionSerializer;
import com.esotericsoftware.kryo.serializers.MapSerializer;
import com.twitter.chill.TraversableSerializer;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Hashtable;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import scala.Tuple2;
import scala.collection.immutable.$colon$colon;
import scala.collection.immutable.List$;

/**
 * Makes Kryo write the entries of a hash table with enum keys in a fixed order. An enum's hash code
 * differs between JVMs, so equal tables would have different digests. The format stays Kryo's.
 */
final class EnumTableSerializer extends Serializer<Object> {
  private static final List<Class<?>> TABLE_CLASSES =
      List.of(
          HashMap.class,
          HashSet.class,
          Hashtable.class,
          ConcurrentHashMap.class,
          findTrieClass(scala.collection.immutable.HashMap.class, "HashTrieMap"),
          findTrieClass(scala.collection.immutable.HashSet.class, "HashTrieSet"));

  private static final Set<Class<?>> ORDER_PRESERVING_SERIALIZERS =
      Set.of(MapSerializer.class, CollectionSerializer.class, TraversableSerializer.class);

  private static final Comparator<Object> KEY_ORDER =
      Comparator.comparing(key -> ((Enum<?>) key).name())
          .thenComparing(key -> ((Enum<?>) key).getDeclaringClass().getName());

  private final Serializer<Object> delegate;

  private EnumTableSerializer(Serializer<Object> delegate) {
    super(delegate.getAcceptsNull(), delegate.isImmutable());
    this.delegate = delegate;
  }

  /** Returns the class of a Scala table with several entries, which is nested in Scala 2.12. */
  private static Class<?> findTrieClass(Class<?> tableClass, String nestedName) {
    return Arrays.stream(tableClass.getDeclaredClasses())
        .filter(nested -> nested.getSimpleName().equals(nestedName))
        .findAny()
        .orElse(tableClass);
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
          && ORDER_PRESERVING_SERIALIZERS.contains(registration.getSerializer().getClass())) {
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
    } else if (table instanceof scala.collection.Iterable<?> entries) {
      ordered = sortScalaTable(entries);
    }
    delegate.write(kryo, output, ordered);
  }

  /** Returns a sorted list of the entries, or the table itself if it has other keys than enums. */
  private static Object sortScalaTable(scala.collection.Iterable<?> table) {
    boolean isMap = table instanceof scala.collection.Map;
    Map<Object, Object> entriesByKey = new TreeMap<>(KEY_ORDER.reversed());
    for (scala.collection.Iterator<?> entries = table.iterator(); entries.hasNext(); ) {
      Object entry = entries.next();
      Object key = isMap ? ((Tuple2<?, ?>) entry)._1() : entry;
      if (!(key instanceof Enum)) {
        return table;
      }
      entriesByKey.put(key, entry);
    }
    scala.collection.immutable.List<Object> sorted = List$.MODULE$.empty();
    for (Object entry : entriesByKey.values()) {
      sorted = new $colon$colon<>(entry, sorted);
    }
    return sorted;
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
