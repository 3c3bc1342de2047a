package io.faro.spark.write;

import io.faro.core.Hashing;
import io.faro.spark.shuffle.DigestMode;
import java.io.IOException;
import java.io.ObjectOutputStream;
import java.io.ObjectStreamClass;
import java.io.OutputStream;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import org.apache.spark.serializer.JavaSerializer;
import org.apache.spark.serializer.SerializationStream;
import org.apache.spark.serializer.Serializer;
import org.apache.spark.serializer.SerializerInstance;
import org.jspecify.annotations.Nullable;
import scala.Tuple2;
import scala.reflect.ClassTag$;

/**
 * A digest of the records that a map attempt writes to each partition, independent of their order.
 * It is the sum of one hash per record. Not thread-safe.
 */
abstract class ContentDigest {
  private long sum;

  static ContentDigest create(DigestMode mode, Serializer serializer) {
    return switch (mode) {
      case NONE -> new Constant();
      case PICKLED_ROWS -> new OfPickledRows();
      case RECORDS ->
          serializer.supportsRelocationOfSerializedObjects()
              ? new OfBytes()
              : new OfObjects(serializer);
    };
  }

  /** Returns the stream through which the serializer must write to {@code output}. */
  OutputStream wrapOutput(OutputStream output) {
    return output;
  }

  /** Adds a record whose serialized form has just been flushed. */
  abstract void addRecord(int partition, Object key, Object value) throws IOException;

  final long getValue() {
    return sum;
  }

  final void addHash(int partition, long recordHash) {
    sum += Hashing.combine(partition, recordHash);
  }

  private static final class Constant extends ContentDigest {
    @Override
    void addRecord(int partition, Object key, Object value) {}
  }

  /** The bytes of a relocatable record do not depend on the records before it. */
  private static final class OfBytes extends ContentDigest {
    private final CRC32C checksum = new CRC32C();

    @Override
    OutputStream wrapOutput(OutputStream output) {
      return new CheckedOutputStream(output, checksum);
    }

    @Override
    void addRecord(int partition, Object key, Object value) {
      addHash(partition, checksum.getValue());
      checksum.reset();
    }
  }

  /**
   * The bytes of any other record refer to earlier records, and {@code hashCode} may depend on an
   * object's identity. So an object of an unknown class is serialized again, in a stream of its
   * own.
   */
  private static final class OfObjects extends ContentDigest {
    private final CRC32C checksum = new CRC32C();
    private final OutputStream output =
        new CheckedOutputStream(OutputStream.nullOutputStream(), checksum);
    private final SerializerInstance serializer;
    private final boolean usesJavaSerialization;
    private @Nullable ObjectOutputStream javaStream;

    OfObjects(Serializer serializer) {
      this.serializer = serializer.newInstance();
      this.usesJavaSerialization = serializer instanceof JavaSerializer;
    }

    @Override
    void addRecord(int partition, Object key, Object value) throws IOException {
      addHash(partition, Hashing.combine(hashObject(key), hashObject(value)));
    }

    private long hashObject(@Nullable Object object) throws IOException {
      if (object == null) {
        return 0;
      } else if (object instanceof Long number) {
        return number;
      } else if (object instanceof Integer
          || object instanceof Double
          || object instanceof String) {
        return object.hashCode();
      } else if (object instanceof Tuple2<?, ?> pair) {
        return Hashing.combine(hashObject(pair._1()), hashObject(pair._2()));
      }
      checksum.reset();
      if (object instanceof byte[] bytes) {
        checksum.update(bytes);
      } else if (usesJavaSerialization) {
        writeJavaObject(object);
      } else {
        SerializationStream stream = serializer.serializeStream(output);
        stream.writeValue(object, ClassTag$.MODULE$.Object());
        stream.close();
      }
      return checksum.getValue();
    }

    /** A new stream and its class descriptors would cost more than most objects. */
    private void writeJavaObject(Object object) throws IOException {
      if (javaStream == null) {
        javaStream =
            new ObjectOutputStream(output) {
              @Override
              protected void writeStreamHeader() {}

              @Override
              protected void writeClassDescriptor(ObjectStreamClass type) throws IOException {
                writeInt(type.getName().hashCode());
              }
            };
      }
      javaStream.reset();
      javaStream.writeObject(object);
      javaStream.flush();
    }
  }

  /** A PySpark record is a batch of rows, whose boundaries depend on the order of the input. */
  private static final class OfPickledRows extends ContentDigest {
    @Override
    void addRecord(int partition, Object key, Object value) {
      PickleHasher.hashListElements((byte[]) value, rowHash -> addHash(partition, rowHash));
    }
  }
}
