package io.faro.spark;

import static org.assertj.core.api.Assertions.assertThat;

import io.faro.client.ClientOptions;
import java.util.Map;
import org.apache.spark.SparkConf;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BufferSizesTest {
  private final SparkConf conf = new SparkConf(false);

  @ParameterizedTest
  @CsvSource({
    "2048, spark.executor.cores, 4, 16m, 4m",
    "2048, spark.executor.cores, 1, 16m, 16m",
    "2048, spark.executor.memoryOverhead, 100, 16m, 4m",
    "2048, spark.executor.memoryOverhead, 600, 64m, 8m",
    "2048, spark.executor.minMemoryOverhead, 600m, 64m, 8m",
    "2048, spark.executor.memoryOverheadFactor, 0.25, 42m, 5m",
    "8192, spark.executor.cores, 1, 42m, 24m",
  })
  void buffersFollowTheOverhead(
      long heapMebibytes, String key, String value, String expectedTotal, String expectedRead) {
    conf.set("spark.executor.memory", heapMebibytes + "m").set(key, value);
    assertThat(BufferSizes.computeDefaults(conf, heapMebibytes << 20, 8))
        .isEqualTo(
            Map.of(
                "write.total-buffer-size", expectedTotal,
                "read.total-buffer-size", expectedTotal,
                "read.buffer-size", expectedRead));
  }

  @Test
  void largeOverheadGivesTheDefaultsOfTheClient() {
    conf.set("spark.executor.memoryOverhead", "1t").set("spark.executor.cores", "1");
    assertThat(SparkSettings.parseExecutorOptions(conf).get(ClientOptions.READ_TOTAL_BUFFER_SIZE))
        .isLessThanOrEqualTo(256 << 20);
  }

  @Test
  void explicitSizeReplacesTheDefault() {
    conf.set("spark.faro.write.total-buffer-size", "1g");
    assertThat(SparkSettings.parseExecutorOptions(conf).get(ClientOptions.WRITE_TOTAL_BUFFER_SIZE))
        .isEqualTo(1 << 30);
  }
}
