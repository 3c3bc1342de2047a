package io.faro.cli.config;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.faro.cli.admin.AdminOptions;
import io.faro.client.ClientOptions;
import io.faro.coordinator.config.CoordinatorOptions;
import io.faro.core.config.Configuration;
import io.faro.core.config.Option;
import io.faro.server.ServerOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Generates the tables of docs/configuration.md, and checks the example files. */
class ConfigurationReferenceTest {
  private static final Path REFERENCE_FILE = Path.of("../docs/configuration.md");
  private static final Path GENERATED_FILE = Path.of("target/configuration.md");
  private static final String MARKER = "<!-- ConfigurationReferenceTest generates the rest. -->\n";

  @Test
  void referenceListsCurrentOptions() throws IOException {
    String committed = Files.readString(REFERENCE_FILE);
    String expected =
        committed.substring(0, committed.indexOf(MARKER))
            + MARKER
            + formatSection("Server", ServerOptions.ALL)
            + formatSection("Coordinator", CoordinatorOptions.ALL)
            + formatSection("Client and Spark", ClientOptions.ALL)
            + formatSection("Administrative commands", AdminOptions.ALL);
    Files.writeString(GENERATED_FILE, expected);

    assertThat(committed)
        .withFailMessage("an option has changed: cp cli/%s docs/", GENERATED_FILE)
        .isEqualTo(expected);
  }

  @Test
  void exampleFilesAreValid() {
    assertThat(ServerOptions.toSettings(readExample("server", ServerOptions.ALL)).coordinators())
        .hasSize(3)
        .isEqualTo(
            readExample("coordinator", CoordinatorOptions.ALL).get(CoordinatorOptions.COORDINATORS))
        .isEqualTo(readExample("admin", AdminOptions.ALL).get(AdminOptions.COORDINATORS));
  }

  private static Configuration readExample(String name, List<Option<?>> options) {
    return Configuration.parse(
        PropertiesFiles.read(Path.of("../deploy/config", name + ".properties")), options);
  }

  private static String formatSection(String title, List<Option<?>> options) {
    return "\n## %s\n\n| Key | Default | Description |\n|---|---|---|\n%s"
        .formatted(
            title, options.stream().map(ConfigurationReferenceTest::formatRow).collect(joining()));
  }

  private static String formatRow(Option<?> option) {
    String defaultValue = option.defaultValue() == null ? "" : "`" + option.defaultValue() + "`";
    return "| `%s` | %s | %s |\n".formatted(option.key(), defaultValue, option.description());
  }
}
