package io.faro.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Keeps the settings that journal/bug-supervisor-under-systemd.md has checked under systemd. */
class SystemdUnitTest {
  @ParameterizedTest
  @ValueSource(strings = {"server", "coordinator"})
  void nodeReceivesSigtermWhenItsSupervisorDies(String kind) throws IOException {
    assertThat(Files.readAllLines(Path.of("../deploy/systemd/faro-" + kind + ".service")))
        .filteredOn(line -> line.startsWith("Kill"))
        .containsExactly("KillMode=control-group");
  }
}
