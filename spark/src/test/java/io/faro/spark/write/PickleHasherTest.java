package io.faro.spark.write;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The inputs are {@code base64.b64encode(pickle.dumps(value, 5))} of the values in the comments.
 */
class PickleHasherTest {
  @ParameterizedTest
  @CsvSource({
    // [(1, 'a'), (2, 'b')] and [(2, 'b'), (1, 'a')]
    "gAWVFQAAAAAAAABdlChLAYwBYZSGlEsCjAFilIaUZS4=, gAWVFQAAAAAAAABdlChLAowBYpSGlEsBjAFhlIaUZS4=",
    // [(1, [2, 3])] and [(1, [3, 2])]
    "gAWVEAAAAAAAAABdlEsBXZQoSwJLA2WGlGEu, gAWVEAAAAAAAAABdlEsBXZQoSwNLAmWGlGEu",
    // [{1: 2, 3: 4}] and [{3: 4, 1: 2}]
    "gAWVEAAAAAAAAABdlH2UKEsBSwJLA0sEdWEu, gAWVEAAAAAAAAABdlH2UKEsDSwRLAUsCdWEu",
    // [frozenset([0, 8])] and [frozenset([8, 0])]
    "gAWVCwAAAAAAAABdlChLAEsIkZRhLg==, gAWVCwAAAAAAAABdlChLCEsAkZRhLg==",
    // [[1]] * 2 and [[1], [1]]
    "gAWVDAAAAAAAAABdlChdlEsBYWgBZS4=, gAWVDwAAAAAAAABdlChdlEsBYV2USwFhZS4=",
    // [0.1 + 0.2] and [0.3]
    "gAWVDQAAAAAAAABdlEc/0zMzMzMzNGEu, gAWVDQAAAAAAAABdlEc/0zMzMzMzM2Eu",
  })
  void ignoresOrderSharingAndRounding(String first, String second) {
    assertThat(hashElements(first)).isNotEmpty().isEqualTo(hashElements(second));
  }

  @ParameterizedTest
  @CsvSource({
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

  @ParameterizedTest
  // No bytes, and [1] with pickle protocol 2 and with marshal.
  @ValueSource(strings = {"", "gAJdcQBLAWEu", "WwEAAADpAQAAAA=="})
  void skipsOtherFormats(String encoded) {
    assertThat(hashElements(encoded)).isEmpty();
  }

  private static List<Long> hashElements(String encoded) {
    List<Long> hashes = new ArrayList<>();
    PickleHasher.hashListElements(Base64.getDecoder().decode(encoded), hashes::add);
    return hashes.stream().sorted().toList();
  }
}
