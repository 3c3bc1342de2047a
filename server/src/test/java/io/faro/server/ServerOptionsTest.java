package io.faro.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.faro.core.config.Configuration;
import io.faro.core.config.ConfigurationException;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ServerOptionsTest {
  private final Map<String, String> entries =
      new HashMap<>(Map.of("name", "a", "coordinators", "localhost:9700", "data-dirs", "data"));

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "buffer-size | 1m | expected at least 16m",
        "buffer-size | 900000g | of memory of this machine or its cgroup",
        "listen-address | 0.0.0.0:9400 | set 'advertised-address'",
        "data-dirs | data,./data | distinct data directories",
        "advertised-ip | host-a | expected an IPv4 or IPv6 address",
        "name | two words | expected 1 to 253 letters"
      })
  void rejectsAnInvalidValue(String key, String value, String expectedMessage) {
    entries.put(key, value);

    assertThatThrownBy(this::parseSettings)
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void reportsAWildcardHttpAddressWithTheAdvertisedHost() {
    entries.put("advertised-address", "host-a:9400");
    entries.put("http-address", "0.0.0.0:9401");

    assertThat(parseSettings().httpAddress()).isEqualTo("host-a:9401");
  }

  private ServerSettings parseSettings() {
    return ServerOptions.toSettings(Configuration.parse(entries, ServerOptions.ALL));
  }
}
