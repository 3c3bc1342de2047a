package io.faro.core;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FeatureLevelTest {
  @ParameterizedTest
  @CsvSource({"0, V0_2_1", "1, V0_2_1", "2, V0_3_0"})
  void numberGivesItsLevel(int number, FeatureLevel expected) {
    assertThat(FeatureLevel.fromNumber(number)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "V0_2_1, 0.1.0, true",
    "V0_2_1, 0.2.0-patch.3, true",
    "V0_2_1, 0.2.1, false",
    "V0_3_0, 0.2.1, true",
    "V0_3_0, 0.3.0-next, false",
    "V0_3_0, 0.10.0, false",
    "V0_3_0, development, false"
  })
  void onlyEarlierReleasesAreExcluded(FeatureLevel level, String version, boolean expected) {
    assertThat(level.excludesVersion(version)).isEqualTo(expected);
  }
}
