package io.faro.spark.write;

import static java.io.ObjectStreamConstants.SC_EXTERNALIZABLE;
import static java.io.ObjectStreamConstants.SC_WRITE_METHOD;
import static java.io.ObjectStreamConstants.TC_ARRAY;
import static java.io.ObjectStreamConstants.TC_BLOCKDATA;
import static java.io.ObjectStreamConstants.TC_BLOCKDATALONG;
import static java.io.ObjectStreamConstants.TC_CLASS;
import static java.io.ObjectStreamConstants.TC_CLASSDESC;
import static java.io.ObjectStreamConstants.TC_ENDBLOCKDATA;
import static java.io.ObjectStreamConstants.TC_ENUM;
import static java.io.ObjectStreamConstants.TC_LONGSTRING;
import static java.io.ObjectStreamConstants.TC_NULL;
import static java.io.ObjectStreamConstants.TC_OBJECT;
import static java.io.ObjectStreamConstants.TC_PROXYCLASSDESC;
import static java.io.ObjectStreamConstants.TC_REFERENCE;
import static java.io.ObjectStreamConstants.TC_RESET;
import static java.io.ObjectStreamConstants.TC_STRING;
import static java.io.ObjectStreamConstants.baseWireHandle;

import io.faro.core.Hashing;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArraySet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Hashes the records of a Java serialization stream, whose grammar is in chapter 6 of the Java
 * Object Serialization Specification. A back reference counts as the hash of its target, so a
 * record's hash depends neither on the records before it nor on whether equal objects are shared.
 * It also ignores the order of a hash table's entries, which can differ between JVMs.
 *
 * <p>Each {@code read} method passes the hash of what it has read to a continuation. Not
 * thread-safe.
 */
final class JavaStreamHasher {
  private static final int HEADER_BYTES = 4;

  private static final Map<Character, Integer> PRIMITIVE_BYTES =
      Map.of('B', 1, 'Z', 1, 'C', 2, 'S', 2, 'I', 4, 'F', 4, 'J', 8, 'D', 8);

  private static final Map<Long, Integer> ELEMENT_BYTES_BY_NAME_HASH =
      PRIMITIVE_BYTES.entrySet().stream()
          .collect(
              Collectors.toMap(
                  entry -> IncrementalInput.hashText("[" + entry.getKey()), Map.Entry::getValue));

  /** The number of objects in one entry of each unordered class. */
  private static final Map<Long, Integer> ENTRY_LENGTHS_BY_NAME_HASH =
      Map.of(
          IncrementalInput.hashText("java.util.HashMap"), 2,
          IncrementalInput.hashText("java.util.Hashtable"), 2,
          IncrementalInput.hashText("java.util.HashSet"), 1,
          IncrementalInput.hashText("scala.collection.immutable.HashMap$SerializationProxy"), 2,
          IncrementalInput.hashText("scala.collection.immutable.HashSet$SerializationProxy"), 1);

  /** Scala 2.13 writes most collections as this class, with a factory and then the elements. */
  private static final long SCALA_PROXY_NAME_HASH =
      IncrementalInput.hashText("scala.collection.generic.DefaultSerializationProxy");

  /** The factory of an unordered collection ends with one of these classes. */
  private static final LongSet UNORDERED_COMPANION_NAME_HASHES =
      LongSet.of(
          IncrementalInput.hashText("scala.collection.immutable.HashMap$"),
          IncrementalInput.hashText("scala.collection.immutable.HashSet$"));

  private static final class ClassDescriptor {
    long nameHash;

    /** 0 unless the class is an array of primitives. */
    int elementBytes;

    /** 0 unless the class is unordered. */
    int entryLength;

    int flags;
    int primitiveBytes;
    int objectFieldCount;
    @Nullable ClassDescriptor parent;
  }

  private final IncrementalInput input = new IncrementalInput();
  private final LongArrayList hashesByHandle = new LongArrayList();
  private final Long2ObjectOpenHashMap<ClassDescriptor> descriptorsByHash =
      new Long2ObjectOpenHashMap<>();

  /** A later factory has the same hash, but only a back reference to its companion. */
  private final LongSet unorderedFactoryHashes = new LongArraySet();

  private long lastClassNameHash;
  private int openObjectCount;
  private int topLevelObjectCount;
  private long partialRecordHash;
  private long recordHash;

  JavaStreamHasher() {
    input.readNumber(HEADER_BYTES, ignored -> readTopLevelObjects());
  }

  void update(byte[] source, int offset, int length) {
    input.append(source, offset, length);
  }

  /**
   * Returns whether the bytes since the last call were exactly a key and a value. If not, no later
   * call succeeds. That happens if a {@code writeObject} method omits its class's primitive fields.
   */
  boolean finishRecord() {
    if (topLevelObjectCount != 2 || openObjectCount != 0) {
      input.stop();
    }
    recordHash = partialRecordHash;
    partialRecordHash = 0;
    topLevelObjectCount = 0;
    return !input.isStopped();
  }

  long getRecordHash() {
    return recordHash;
  }

  private void readTopLevelObjects() {
    readContent(
        hash -> {
          partialRecordHash = Hashing.combine(partialRecordHash, hash);
          topLevelObjectCount++;
          readTopLevelObjects();
        });
  }

  private void readContent(LongConsumer next) {
    input.readNumber(1, tag -> readContent((byte) tag, next));
  }

  private void readContent(byte tag, LongConsumer next) {
    switch (tag) {
      case TC_NULL -> input.resume(next, 0);
      case TC_REFERENCE -> input.readNumber(Integer.BYTES, handle -> resolveHandle(handle, next));
      case TC_STRING -> readSizedBytes(Short.BYTES, addHandle(tag, next));
      case TC_LONGSTRING -> readSizedBytes(Long.BYTES, addHandle(tag, next));
      case TC_BLOCKDATA -> readSizedBytes(1, next);
      case TC_BLOCKDATALONG -> readSizedBytes(Integer.BYTES, next);
      case TC_CLASSDESC -> readDescriptor(addHandle(tag, next));
      case TC_PROXYCLASSDESC -> readProxyDescriptor(addHandle(tag, next));
      case TC_CLASS, TC_ENUM, TC_ARRAY, TC_OBJECT ->
          readContent(classHash -> readInstance(tag, classHash, addHandle(tag, next)));
      case TC_RESET -> {
        hashesByHandle.clear();
        descriptorsByHash.clear();
        readContent(next);
      }
      default -> input.stop();
    }
  }

  /**
   * Assigns the next handle, and returns the continuation that sets its hash. Until then the handle
   * holds the object's depth, which identifies the target of a cycle.
   */
  private LongConsumer addHandle(byte tag, LongConsumer next) {
    int handle = hashesByHandle.size();
    hashesByHandle.add(++openObjectCount);
    return contentHash -> {
      if (handle >= hashesByHandle.size()) {
        input.stop();
        return;
      }
      long hash = Hashing.combine(tag, contentHash);
      hashesByHandle.set(handle, hash);
      openObjectCount--;
      input.resume(next, hash);
    };
  }

  private void resolveHandle(long wireHandle, LongConsumer next) {
    long handle = wireHandle - baseWireHandle;
    if (handle >= 0 && handle < hashesByHandle.size()) {
      input.resume(next, hashesByHandle.getLong((int) handle));
    } else {
      input.stop();
    }
  }

  private void readInstance(byte tag, long classHash, LongConsumer next) {
    ClassDescriptor type = descriptorsByHash.get(classHash);
    if (type == null) {
      input.stop();
    } else if (tag == TC_CLASS) {
      lastClassNameHash = type.nameHash;
      next.accept(classHash);
    } else if (tag == TC_ENUM) {
      readObjects(1, classHash, next);
    } else if (tag == TC_ARRAY) {
      input.readNumber(
          Integer.BYTES,
          length -> {
            if (type.elementBytes == 0) {
              readObjects(length, classHash, next);
            } else {
              input.readBytes(length * type.elementBytes, combineWith(classHash, next));
            }
          });
    } else if ((type.flags & SC_EXTERNALIZABLE) != 0) {
      readAnnotation(classHash, next);
    } else if (type.entryLength > 0) {
      // The primitive fields and the block data hold only the table's capacity and size.
      input.readBytes(
          type.primitiveBytes, ignored -> readEntries(type.entryLength, classHash, next));
    } else if (type.nameHash == SCALA_PROXY_NAME_HASH) {
      readScalaCollection(next);
    } else {
      readClassData(type, classHash, next);
    }
  }

  private void readScalaCollection(LongConsumer next) {
    lastClassNameHash = 0;
    readContent(
        factoryHash -> {
          if (UNORDERED_COMPANION_NAME_HASHES.contains(lastClassNameHash)) {
            unorderedFactoryHashes.add(factoryHash);
          }
          if (unorderedFactoryHashes.contains(factoryHash)) {
            readEntries(1, factoryHash, next);
          } else {
            readAnnotation(factoryHash, next);
          }
        });
  }

  /** Reads the fields of {@code type}, after those of its superclasses. */
  private void readClassData(@Nullable ClassDescriptor type, long seed, LongConsumer next) {
    if (type == null) {
      next.accept(seed);
      return;
    }
    if (type.primitiveBytes + type.objectFieldCount == 0 && (type.flags & SC_WRITE_METHOD) == 0) {
      readClassData(type.parent, seed, next);
      return;
    }
    readClassData(
        type.parent,
        seed,
        parentHash ->
            input.readBytes(
                type.primitiveBytes,
                primitiveHash -> {
                  long hash = Hashing.combine(parentHash, primitiveHash);
                  if ((type.flags & SC_WRITE_METHOD) != 0) {
                    // The object fields, if the method writes them, have the same form.
                    readAnnotation(hash, next);
                  } else {
                    readObjects(type.objectFieldCount, hash, next);
                  }
                }));
  }

  private void readObjects(long count, long seed, LongConsumer next) {
    if (count == 0) {
      input.resume(next, seed);
    } else {
      readContent(hash -> readObjects(count - 1, Hashing.combine(seed, hash), next));
    }
  }

  /** Reads objects and block data up to an end marker. */
  private void readAnnotation(long seed, LongConsumer next) {
    input.readNumber(
        1,
        tag -> {
          if (tag == TC_ENDBLOCKDATA) {
            next.accept(seed);
          } else {
            readContent((byte) tag, hash -> readAnnotation(Hashing.combine(seed, hash), next));
          }
        });
  }

  private void readEntries(int entryLength, long sum, LongConsumer next) {
    input.readNumber(
        1,
        tag -> {
          if (tag == TC_ENDBLOCKDATA) {
            next.accept(sum);
          } else if (tag == TC_BLOCKDATA) {
            readContent((byte) tag, ignored -> readEntries(entryLength, sum, next));
          } else {
            LongConsumer addEntry = hash -> readEntries(entryLength, sum + hash, next);
            readContent(
                (byte) tag,
                hash -> readObjects(entryLength - 1, Hashing.combine(1, hash), addEntry));
          }
        });
  }

  private void readDescriptor(LongConsumer next) {
    ClassDescriptor type = new ClassDescriptor();
    readSizedBytes(
        Short.BYTES,
        nameHash -> {
          type.nameHash = nameHash;
          type.elementBytes = ELEMENT_BYTES_BY_NAME_HASH.getOrDefault(nameHash, 0);
          type.entryLength = ENTRY_LENGTHS_BY_NAME_HASH.getOrDefault(nameHash, 0);
          // The serial version, then one byte of flags and two of the field count.
          input.readBytes(
              Long.BYTES,
              ignored ->
                  input.readNumber(
                      1 + Short.BYTES,
                      header -> {
                        type.flags = (int) (header >> Short.SIZE);
                        readFields(type, header & 0xFFFF, next);
                      }));
        });
  }

  private void readFields(ClassDescriptor type, long count, LongConsumer next) {
    if (count == 0) {
      finishDescriptor(TC_CLASSDESC, type, next);
      return;
    }
    input.readNumber(
        1,
        typeCode -> {
          int byteCount = PRIMITIVE_BYTES.getOrDefault((char) typeCode, 0);
          int typeNameCount = byteCount == 0 ? 1 : 0;
          type.primitiveBytes += byteCount;
          type.objectFieldCount += typeNameCount;
          readSizedBytes(
              Short.BYTES,
              name -> readObjects(typeNameCount, 0, ignored -> readFields(type, count - 1, next)));
        });
  }

  private void readProxyDescriptor(LongConsumer next) {
    input.readNumber(Integer.BYTES, count -> readInterfaces(new ClassDescriptor(), count, next));
  }

  private void readInterfaces(ClassDescriptor type, long count, LongConsumer next) {
    if (count == 0) {
      finishDescriptor(TC_PROXYCLASSDESC, type, next);
      return;
    }
    readSizedBytes(
        Short.BYTES,
        nameHash -> {
          type.nameHash = Hashing.combine(type.nameHash, nameHash);
          readInterfaces(type, count - 1, next);
        });
  }

  /** Reads a descriptor's annotation and superclass. */
  private void finishDescriptor(byte tag, ClassDescriptor type, LongConsumer next) {
    readAnnotation(
        0,
        ignored ->
            readContent(
                parentHash -> {
                  type.parent = descriptorsByHash.get(parentHash);
                  long hash = Hashing.combine(type.nameHash, parentHash);
                  descriptorsByHash.put(Hashing.combine(tag, hash), type);
                  next.accept(hash);
                }));
  }

  private void readSizedBytes(int lengthBytes, LongConsumer next) {
    input.readNumber(lengthBytes, length -> input.readBytes(length, next));
  }

  private static LongConsumer combineWith(long seed, LongConsumer next) {
    return hash -> next.accept(Hashing.combine(seed, hash));
  }
}
