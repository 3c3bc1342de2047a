package io.faro.spark.write;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The inputs are {@code base64.b64encode(pickle.dumps(value, 5))} of the values in the comments.
 */
class PickleHasherTest {
  @ParameterizedTest
  @CsvSource({
    // [(1, 'a'), (2, 'b')] and [(2, 'b'), (1, 'a')]
    "gAWVFQAAAAAAAABdlChLAYwBYZSGlEsCjAFilIaUZS4=, gAWVFQAAAAAAAABdlChLAowBYpSGlEsBjAFhlIaUZS4=",
    // [frozenset([0, 8])] and [frozenset([8, 0])]
    "gAWVCwAAAAAAAABdlChLAEsIkZRhLg==, gAWVCwAAAAAAAABdlChLCEsAkZRhLg==",
    // [[1]] * 2 and [[1], [1]]
    "gAWVDAAAAAAAAABdlChdlEsBYWgBZS4=, gAWVDwAAAAAAAABdlChdlEsBYV2USwFhZS4=",
  })
  void ignoresOrderOfRowsAndSetsAndSharing(String first, String second) {
    assertThat(hashElements(first)).isNotEmpty().isEqualTo(hashElements(second));
  }

  @ParameterizedTest
  @CsvSource({
    // [(1, [2, 3])] and [(1, [3, 2])]
    "gAWVEAAAAAAAAABdlEsBXZQoSwJLA2WGlGEu, gAWVEAAAAAAAAABdlEsBXZQoSwNLAmWGlGEu",
    // [0.1 + 0.2] and [0.3]
    "gAWVDQAAAAAAAABdlEc/0zMzMzMzNGEu, gAWVDQAAAAAAAABdlEc/0zMzMzMzM2Eu",
    // [b'a'] and [b'b']
    "gAWVCAAAAAAAAABdlEMBYZRhLg==, gAWVCAAAAAAAAABdlEMBYpRhLg==",
    // [b'a'] and ['a']
    "gAWVCAAAAAAAAABdlEMBYZRhLg==, gAWVCAAAAAAAAABdlIwBYZRhLg==",
    // [OrderedDict(a=1, b=2)] and [OrderedDict(b=2, a=1)]
    "gAWVMwAAAAAAAABdlIwLY29sbGVjdGlvbnOUjAtPcmRlcmVkRGljdJSTlClSlCiMAWGUSwGMAWKUSwJ1YS4=, gAWVMwAAAAAAAABdlIwLY29sbGVjdGlvbnOUjAtPcmRlcmVkRGljdJSTlClSlCiMAWKUSwKMAWGUSwF1YS4=",
    // {1: 2} and {1: 3}, which are not lists
    "gAWVCAAAAAAAAAB9lEsBSwJzLg==, gAWVCAAAAAAAAAB9lEsBSwNzLg==",
    // [1] and [2] with pickle protocol 2, and with marshal
    "gAJdcQBLAWEu, gAJdcQBLAmEu",
    "WwEAAADpAQAAAA==, WwEAAADpAgAAAA==",
    // Truncated pickles
    "gAVdSwE=, gAVdSwI=",
    // [{1: 2, 3: 4}] and [{3: 4, 1: 2}]
    "gAWVEAAAAAAAAABdlH2UKEsBSwJLA0sEdWEu, gAWVEAAAAAAAAABdlH2UKEsDSwRLAUsCdWEu",
    // [(1, 2)] and [(2, 1)]
    "gAWVCgAAAAAAAABdlEsBSwKGlGEu, gAWVCgAAAAAAAABdlEsCSwGGlGEu",
    // [[1, 1]] and [[1]]
    "gAWVDAAAAAAAAABdlF2UKEsBSwFlYS4=, gAWVCQAAAAAAAABdlF2USwFhYS4=",
    // [{1: 2}] and [{2: 1}]
    "gAWVCwAAAAAAAABdlH2USwFLAnNhLg==, gAWVCwAAAAAAAABdlH2USwJLAXNhLg==",
    // ['abcdefghi'] and ['abcdefghj']
    "gAWVEAAAAAAAAABdlIwJYWJjZGVmZ2hplGEu, gAWVEAAAAAAAAABdlIwJYWJjZGVmZ2hqlGEu",
    // [2**70] and [2**71]
    "gAWVDwAAAAAAAABdlIoJAAAAAAAAAABAYS4=, gAWVEAAAAAAAAABdlIoKAAAAAAAAAACAAGEu",
    // [{70000}] and [{300}]
    "gAWVDQAAAAAAAABdlI+UKEpwEQEAkGEu, gAWVCwAAAAAAAABdlI+UKE0sAZBhLg==",
    // [range(1)] and [range(2)]
    "gAWVIwAAAAAAAABdlIwIYnVpbHRpbnOUjAVyYW5nZZSTlEsASwFLAYeUUpRhLg==, gAWVIwAAAAAAAABdlIwIYnVpbHRpbnOUjAVyYW5nZZSTlEsASwJLAYeUUpRhLg==",
    // [(None, True, (), 1)] and [(None, False, (), 1)]
    "gAWVDAAAAAAAAABdlChOiClLAXSUYS4=, gAWVDAAAAAAAAABdlChOiSlLAXSUYS4=",
  })
  void distinguishesContent(String first, String second) {
    assertThat(hashElements(first)).hasSize(1).isNotEqualTo(hashElements(second));
  }

  /** Without a first pass, the memo of this record takes over 400 MB. */
  @Test
  void retainsOnlyTheReferencedObjectsOfALargeRecord() throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx256m",
                "-cp",
                System.getProperty("java.class.path"),
                LargeRecordMain.class.getName())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

    assertThat(process.waitFor()).as(output).isZero();
  }

  static final class LargeRecordMain {
    private static final int TUPLE_COUNT = 15_000_000;

    private LargeRecordMain() {}

    public static void main(String[] arguments) {
      List<Long> expected = hashElements(createPickle(new byte[] {'K', 7}));
      assertThat(hashElements(createPickle(new byte[] {'h', 0}))).hasSize(2).isEqualTo(expected);
      assertThat(hashElements(createPickle(new byte[] {'K', 8}))).isNotEqualTo(expected);
    }

    /** Returns {@code [7, [(), (), ..., lastItem]]}, with 7 and each tuple memoized. */
    private static byte[] createPickle(byte[] lastItem) {
      ByteBuffer pickle = ByteBuffer.allocate(3 * TUPLE_COUNT + 13);
      pickle.put(new byte[] {(byte) 0x80, 5, ']', 'K', 7, (byte) 0x94, 'a', ']'});
      byte[] appendTuple = {')', (byte) 0x94, 'a'};
      IntStream.range(0, TUPLE_COUNT).forEach(ignored -> pickle.put(appendTuple));
      return pickle.put(lastItem).put(new byte[] {'a', 'a', '.'}).array();
    }
  }

  private static List<Long> hashElements(String encoded) {
    return hashElements(Base64.getDecoder().decode(encoded));
  }

  private static List<Long> hashElements(byte[] pickle) {
    List<Long> hashes = new ArrayList<>();
    PickleHasher.hashListElements(pickle, hashes::add);
    return hashes.stream().sorted().toList();
  }
}
