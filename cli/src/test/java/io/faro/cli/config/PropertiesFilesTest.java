package io.faro.cli.config;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.faro.core.config.Configuration;
import io.faro.core.config.ConfigurationException;
import io.faro.server.ServerOptions;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PropertiesFilesTest {
  private Path file;

  @BeforeEach
  void chooseFile(@TempDir Path directory) {
    file = directory.resolve("server.properties");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "buffer-size=2g\ndata-dirs=/a,/b",
        "\uFEFFbuffer-size=2g\r\ndata-dirs=/a,/b\r\n",
        "buffer-size=2g\rdata-dirs=/a,/b\r",
        "# comment\n\n  buffer-size = 2 GiB  \n\tdata-dirs: /a, /b\t\n",
        "Buffer-Size 2GB\ndata-dirs=/a,\\\n    /b\n"
      })
  void readsEquivalentSpellings(String text) throws IOException {
    Files.writeString(file, text);

    Configuration configuration =
        Configuration.parse(PropertiesFiles.read(file), ServerOptions.ALL);

    assertThat(configuration.get(ServerOptions.BUFFER_SIZE)).isEqualTo(2L << 30);
    assertThat(configuration.get(ServerOptions.DATA_DIRS))
        .containsExactly(Path.of("/a"), Path.of("/b"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "data-dirs=/a # the SSD",
        "data-dirs=\"/a\"",
        "data-dirs=/a, \"/b\"",
        "data-dirs=/a\ndata-dirs=/b"
      })
  void rejectsTextThatWouldBeMisread(String text) throws IOException {
    Files.writeString(file, text);

    assertThatThrownBy(() -> PropertiesFiles.read(file))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContainingAll(file.toString(), "'data-dirs'");
  }

  @Test
  void rejectsOtherEncodings() throws IOException {
    for (Charset charset : List.of(UTF_16, ISO_8859_1)) {
      Files.writeString(file, "data-dirs=/données", charset);

      assertThatThrownBy(() -> PropertiesFiles.read(file)).hasMessageContaining("save it as UTF-8");
    }
  }

  @Test
  void readsWhatItWrites() throws IOException {
    Map<String, String> entries = Map.of("a", "host:1,b=c", "b", "/my files/é\\n", "c", "x\ny");

    PropertiesFiles.write(file, entries);

    assertThat(PropertiesFiles.read(file)).isEqualTo(entries);
  }
}
