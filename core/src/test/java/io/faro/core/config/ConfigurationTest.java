package io.faro.core.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.faro.core.Address;
import io.faro.core.Durability;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConfigurationTest {
  private static final Option<Long> SIZE = new Option<>("size", Values::parseSize, "1k", "");
  private static final Option<Duration> DELAY =
      new Option<>("delay", Values::parseDuration, null, "");
  private static final Option<Durability> MODE =
      new Option<>("mode", Values.newEnumParser(Durability.class), "replicated", "");
  private static final Option<List<Address>> PEERS =
      new Option<>("peers", Address::parseList, null, "");
  private static final List<Option<?>> OPTIONS = List.of(SIZE, DELAY, MODE, PEERS);

  @Test
  void printsNoCredentialInAnError() {
    String secret = "s".repeat(43);

    assertThatThrownBy(
            () -> Configuration.parse(Map.of("faro1.admin.0.a1b2c3d4." + secret, ""), List.of()))
        .hasMessageContaining("unknown option '<a Faro credential>'")
        .hasMessageNotContaining(secret);
  }

  @Test
  void ignoresCaseAndWhitespace() {
    Configuration configuration =
        Configuration.parse(
            Map.of(" Size", "2 GiB ", "MODE", "Disk\r", "delay", "90S", "peers", "a:1, [::1]:2"),
            OPTIONS);
    assertThat(configuration.get(SIZE)).isEqualTo(2L << 30);
    assertThat(configuration.get(MODE)).isEqualTo(Durability.DISK);
    assertThat(configuration.get(DELAY)).hasSeconds(90);
    assertThat(configuration.get(PEERS))
        .containsExactly(new Address("a", 1), new Address("[::1]", 2));
  }

  @ParameterizedTest
  @CsvSource({"100Gi,107374182400", "1.5g,1610612736", "0.1k,102", "12 B,12"})
  void parsesKubernetesUnitsAndFractions(String text, long expectedBytes) {
    assertThat(Values.parseSize(text)).isEqualTo(expectedBytes);
  }

  @Test
  void acceptsATrailingComma() {
    assertThat(Configuration.parse(Map.of("peers", "a:1, "), OPTIONS).get(PEERS))
        .containsExactly(new Address("a", 1));
  }

  @Test
  void appliesDefaultsAndNamesAMissingOption() {
    Configuration configuration = Configuration.parse(Map.of(), OPTIONS);
    assertThat(configuration.get(SIZE)).isEqualTo(1024);
    assertThatThrownBy(() -> configuration.get(DELAY)).hasMessage("option 'delay' is required");
  }

  @ParameterizedTest
  @CsvSource({
    "sise,1k",
    "size,1.g",
    "peers,','",
    "peers,'a:1,,b:2'",
    "size,999999999999p",
    "delay,90",
    "mode,memory",
    "peers,host",
    "peers,host:70000"
  })
  void namesTheKeyOfABadEntry(String key, String value) {
    assertThatThrownBy(() -> Configuration.parse(Map.of(key, value), OPTIONS))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContaining("'" + key + "'");
  }
}
