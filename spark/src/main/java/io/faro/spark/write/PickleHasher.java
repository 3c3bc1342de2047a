package io.faro.spark.write;

import io.faro.core.Hashing;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Hashes the elements of a pickled Python list, for pickle protocols 4 and 5. It runs the opcodes,
 * which Python's {@code pickletools} module specifies, on hashes instead of objects.
 *
 * <p>A hash ignores only the order inside sets, whether equal objects are shared, and the
 * attributes of a class that cloudpickle writes by value.
 */
final class PickleHasher {
  private static final int PROTO = 0x80;
  private static final int SHORT_BINUNICODE = 0x8C;
  private static final int MIN_PROTOCOL = 4;

  /** A class's attributes depend on the worker's earlier tasks, so only its name and id count. */
  private static final LongSet CLASS_SETTER_HASHES =
      LongSet.of(
          hashFunction("pyspark.cloudpickle.cloudpickle", "_class_setstate"),
          hashFunction("pyspark.cloudpickle.cloudpickle_fast", "_class_setstate"));

  /** A pickler memoizes every object, so a full memo takes several times the pickle's size. */
  private static final int MAX_FULLY_MEMOIZED_BYTES = 1 << 20;

  /** The memo shares a container's node, which changes when the container is filled. */
  private static final class Node {
    long hash;

    /** The first item of a pair, or of the pair of arguments of a call. */
    @Nullable Node firstItem;

    Node(long hash) {
      this.hash = hash;
    }
  }

  private final ByteBuffer input;
  private final List<Node> stack = new ArrayList<>();
  private final Int2ObjectOpenHashMap<Node> memo = new Int2ObjectOpenHashMap<>();
  private final IntPredicate retainedIndexes;
  private final BitSet referencedIndexes = new BitSet();
  private int memoSize;
  private final IntArrayList marks = new IntArrayList();
  private final LongArrayList elementHashes = new LongArrayList();

  private PickleHasher(byte[] pickle, IntPredicate retainedIndexes) {
    this.retainedIndexes = retainedIndexes;
    this.input = ByteBuffer.wrap(pickle).order(ByteOrder.LITTLE_ENDIAN);
  }

  /** Passes each element's hash to {@code action}, or one hash of all bytes for another format. */
  static void hashListElements(byte[] pickle, LongConsumer action) {
    IntPredicate retainedIndexes = index -> true;
    if (pickle.length > MAX_FULLY_MEMOIZED_BYTES) {
      PickleHasher firstPass = new PickleHasher(pickle, index -> false);
      retainedIndexes = firstPass.parseList() ? firstPass.referencedIndexes::get : index -> false;
    }
    PickleHasher hasher = new PickleHasher(pickle, retainedIndexes);
    if (hasher.parseList()) {
      hasher.elementHashes.forEach(action);
    } else {
      hasher.input.rewind();
      hasher.pushContent(0, pickle.length);
      action.accept(hasher.popHash());
    }
  }

  /** The output of a job's own serializer may only start like a pickled list. */
  private boolean parseList() {
    try {
      return (input.get(0) & 0xFF) == PROTO
          && input.get(1) >= MIN_PROTOCOL
          && runOpcodes()
          && !input.hasRemaining()
          && stack.size() == 1
          && stack.get(0).hash == Hashing.combine(']', 0);
    } catch (RuntimeException e) {
      return false;
    }
  }

  /** Returns false at an opcode that Python's pickler does not write. */
  private boolean runOpcodes() {
    while (true) {
      int opcode = readByte();
      switch (opcode) {
        case '.' -> { // STOP
          return true;
        }
        case PROTO -> skipBytes(1);
        case 0x95 -> skipBytes(Long.BYTES); // FRAME
        case 0x98 -> {} // READONLY_BUFFER
        case '(' -> marks.push(stack.size()); // MARK
        case '0' -> popState(); // POP
        case '1' -> popTuple(marks.popInt()); // POP_MARK
        case 0x94 -> memoizeTop(); // MEMOIZE
        case 'h' -> pushMemoized(readByte()); // BINGET
        case 'j' -> pushMemoized(input.getInt()); // LONG_BINGET
        // NONE, NEWTRUE, NEWFALSE, EMPTY_TUPLE, EMPTY_LIST, EMPTY_DICT, EMPTY_SET
        case 'N', 0x88, 0x89, ')', ']', '}', 0x8F -> pushHash(Hashing.combine(opcode, 0));
        case 'K', 0x82 -> pushHash(readByte()); // BININT1, EXT1
        case 'M', 0x83 -> pushHash(input.getShort() & 0xFFFF); // BININT2, EXT2
        case 'J', 0x84 -> pushHash(input.getInt()); // BININT, EXT4
        // LONG1, SHORT_BINUNICODE, SHORT_BINBYTES
        case 0x8A, 0x8C, 'C' -> pushContent(opcode, readByte());
        case 0x8B, 'X', 'B' -> pushContent(opcode, input.getInt()); // LONG4, BINUNICODE, BINBYTES
        case 'G' -> pushContent(opcode, Double.BYTES); // BINFLOAT
        case 0x96 -> pushContent(opcode, Math.toIntExact(input.getLong())); // BYTEARRAY8
        case 't' -> pushHash(popTuple(marks.popInt())); // TUPLE
        case 0x85 -> pushHash(popTuple(stack.size() - 1)); // TUPLE1
        case 0x86 -> pushPair(stack.get(stack.size() - 2)); // TUPLE2
        case 'R' -> pushCall(); // REDUCE
        case 0x93, 0x81 -> pushHash(popTuple(stack.size() - 2)); // STACK_GLOBAL, NEWOBJ
        case 0x87, 0x92 -> pushHash(popTuple(stack.size() - 3)); // TUPLE3, NEWOBJ_EX
        case 'a', 'b' -> addItems(stack.size() - 1, 1, true); // APPEND, BUILD
        case 'e' -> addItems(marks.popInt(), 1, true); // APPENDS
        case 0x90 -> addItems(marks.popInt(), 1, false); // ADDITEMS
        case 's' -> addItems(stack.size() - 2, 2, true); // SETITEM
        case 'u' -> addItems(marks.popInt(), 2, true); // SETITEMS
        case 0x91 -> { // FROZENSET
          int start = marks.popInt();
          stack.add(start, new Node(opcode));
          addItems(start + 1, 1, false);
        }
        default -> {
          return false;
        }
      }
    }
  }

  private void pushPair(@Nullable Node firstItem) {
    pushHash(popTuple(stack.size() - 2));
    stack.get(stack.size() - 1).firstItem = firstItem;
  }

  /** A pickle discards the result of a call {@code setter(object, state)} that fills an object. */
  private void popState() {
    Node call = stack.remove(stack.size() - 1);
    Node target = stack.get(stack.size() - 1);
    if (target.equals(call.firstItem)) {
      target.hash = Hashing.combine(target.hash, call.hash);
    }
  }

  private void pushCall() {
    boolean fillsClass = CLASS_SETTER_HASHES.contains(stack.get(stack.size() - 2).hash);
    pushPair(fillsClass ? null : stack.get(stack.size() - 1).firstItem);
  }

  /** Returns the hash of a pickled reference to a function. */
  private static long hashFunction(String module, String functionName) {
    byte[] names = (module + functionName).getBytes(StandardCharsets.US_ASCII);
    PickleHasher hasher = new PickleHasher(names, index -> false);
    hasher.pushContent(SHORT_BINUNICODE, module.length());
    hasher.pushContent(SHORT_BINUNICODE, functionName.length());
    return hasher.popTuple(0);
  }

  private void memoizeTop() {
    if (retainedIndexes.test(memoSize)) {
      memo.put(memoSize, stack.get(stack.size() - 1));
    }
    memoSize++;
  }

  private void pushMemoized(int index) {
    referencedIndexes.set(Objects.checkIndex(index, memoSize));
    Node node = memo.get(index);
    stack.add(node != null ? node : new Node(index));
  }

  /** Moves the stack's items from {@code start} on into the container below them. */
  private void addItems(int start, int itemLength, boolean ordered) {
    Node container = stack.get(start - 1);
    for (int index = start; index < stack.size(); index += itemLength) {
      long itemHash = 1;
      for (int offset = 0; offset < itemLength; offset++) {
        itemHash = Hashing.combine(itemHash, stack.get(index + offset).hash);
      }
      if (start == 1) {
        elementHashes.add(itemHash);
      } else {
        container.hash =
            ordered ? Hashing.combine(container.hash, itemHash) : container.hash + itemHash;
      }
    }
    stack.subList(start, stack.size()).clear();
  }

  /** Removes the stack's items from {@code start} on, and returns an order-dependent hash. */
  private long popTuple(int start) {
    long hash = 1;
    while (stack.size() > start) {
      hash = Hashing.combine(hash, popHash());
    }
    return hash;
  }

  private long popHash() {
    return stack.remove(stack.size() - 1).hash;
  }

  private void pushHash(long hash) {
    stack.add(new Node(hash));
  }

  private void pushContent(int opcode, int length) {
    long hash = Hashing.combine(opcode, length);
    for (; length >= Long.BYTES; length -= Long.BYTES) {
      hash = Hashing.combine(hash, input.getLong());
    }
    long tail = 0;
    for (; length > 0; length--) {
      tail = tail << Byte.SIZE | readByte();
    }
    pushHash(Hashing.combine(hash, tail));
  }

  private void skipBytes(int length) {
    input.position(input.position() + length);
  }

  private int readByte() {
    return input.get() & 0xFF;
  }
}
