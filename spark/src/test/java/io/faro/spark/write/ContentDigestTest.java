package io.faro.spark.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.faro.spark.shuffle.DigestMode;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.spark.SparkConf;
import org.apache.spark.serializer.JavaSerializer;
import org.apache.spark.serializer.Serializer;
import org.junit.jupiter.api.Test;
import scala.Tuple2;

class ContentDigestTest {
  private static final List<Object> VALUES =
      List.of(1, 2L, 3.5, "four", new byte[] {5}, new int[] {6}, new int[] {7}, new Tuple2<>(8, 9));

  private final Serializer serializer = new JavaSerializer(new SparkConf(false));

  @Test
  void ignoresOrderAndIdentity() throws IOException {
    assertThat(computeDigest(0, new int[] {1}, "two", new long[] {3}))
        .isEqualTo(computeDigest(0, new long[] {3}, new int[] {1}, "two"));
  }

  @Test
  void dependsOnEachValueItsPartitionAndItsCount() throws IOException {
    Set<Long> digests = new HashSet<>();
    for (Object value : VALUES) {
      digests.add(computeDigest(0, value));
      digests.add(computeDigest(1, value));
      digests.add(computeDigest(0, value, value));
    }
    assertThat(digests).hasSize(3 * VALUES.size());
  }

  private long computeDigest(int partition, Object... values) throws IOException {
    ContentDigest digest = ContentDigest.create(DigestMode.RECORDS, serializer);
    for (Object value : values) {
      digest.addRecord(partition, "key", value);
    }
    return digest.getValue();
  }
}
