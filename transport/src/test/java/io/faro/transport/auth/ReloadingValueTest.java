package io.faro.transport.auth;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.faro.core.config.ConfigurationException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReloadingValueTest {
  @Test
  void followsTheFileWhileNobodyAsksForTheValue(@TempDir Path directory) throws IOException {
    Path file = Files.writeString(directory.resolve("value"), "old");
    AtomicInteger loadCount = new AtomicInteger();
    ReloadingValue<Integer> value = ReloadingValue.of(file, path -> loadCount.incrementAndGet());

    SecretFiles.write(file, "new");

    await().atMost(Duration.ofSeconds(30)).until(() -> loadCount.get() == 2);
    await().atMost(Duration.ofSeconds(30)).until(() -> value.get() == 2);
  }

  @Test
  void retriesALoadThatFailedAlthoughTheFileIsValid(@TempDir Path directory) throws IOException {
    Path file = Files.writeString(directory.resolve("value"), "old");
    AtomicInteger loadCount = new AtomicInteger();
    ReloadingValue<String> value =
        ReloadingValue.of(
            file,
            path -> {
              if (loadCount.incrementAndGet() == 2) {
                throw new ConfigurationException("Too many open files");
              }
              return SecretFiles.read(path, text -> text);
            });
    assertThat(value.get()).isEqualTo("old");

    SecretFiles.write(file, "new");

    await().atMost(Duration.ofSeconds(30)).until(value::get, "new"::equals);
  }
}
