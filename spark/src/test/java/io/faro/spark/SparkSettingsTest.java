package io.faro.spark;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.apache.spark.SparkConf;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SparkSettingsTest {
  private final SparkConf conf =
      new SparkConf(false)
          .set("spark.faro.coordinators", "127.0.0.1:1")
          .set("spark.faro.credential-file", "client.credential")
          .set("spark.shuffle.sort.io.plugin.class", FaroShuffleDataIO.class.getName())
          .set("spark.shuffle.reduceLocality.enabled", "false");

  @Test
  void acceptsTheRequiredSettings() {
    assertThatCode(() -> checkDriver(conf)).doesNotThrowAnyException();
  }

  @Test
  void namesEveryMissingSettingAtOnce() {
    assertThatThrownBy(() -> checkDriver(new SparkConf(false)))
        .hasMessageContainingAll(
            "spark.faro.coordinators=HOST:PORT",
            "spark.faro.credential-file=FILE",
            "spark.shuffle.sort.io.plugin.class=io.faro.spark.FaroShuffleDataIO",
            "spark.shuffle.reduceLocality.enabled=false");
  }

  @ParameterizedTest
  @CsvSource({
    "spark.shuffle.push.enabled, spark.shuffle.push.enabled",
    "spark.shuffle.useOldFetchProtocol, spark.shuffle.useOldFetchProtocol",
    "spark.storage.decommission.enabled, spark.storage.decommission.shuffleBlocks.enabled",
    "spark.shuffle.service.enabled, spark.shuffle.service.removeShuffle",
  })
  void namesFixThatResolvesTheConflict(String enabledKey, String keyToDisable) {
    conf.set(enabledKey, "true");
    assertThatThrownBy(() -> checkDriver(conf)).hasMessageContaining(keyToDisable + "=false");
    conf.set(keyToDisable, "false");
    assertThatCode(() -> checkDriver(conf)).doesNotThrowAnyException();
  }

  private static void checkDriver(SparkConf settings) {
    SparkSettings.checkDriver(settings, SparkSettings.parseOptions(settings));
  }
}
