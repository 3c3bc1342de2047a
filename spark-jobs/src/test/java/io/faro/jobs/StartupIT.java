package io.faro.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.faro.cli.local.LocalCluster;
import io.faro.cli.local.LocalClusterSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@ForEachSparkVersion
class StartupIT {
  private final SparkEnvironment environment;
  private final RemoteSpark spark;

  StartupIT(int majorVersion, SparkEnvironment environment) throws IOException {
    this.environment = environment;
    this.spark = environment.getSpark(majorVersion);
  }

  @ParameterizedTest
  @CsvSource({
    "spark.shuffle.manager, sort, spark.shuffle.manager=io.faro.spark.FaroShuffleManager",
    "spark.shuffle.useOldFetchProtocol, true, spark.shuffle.useOldFetchProtocol=false",
    "spark.faro.durabilty, disk, unknown option 'durabilty'",
    "spark.faro.credential-file, missing.credential, missing.credential",
  })
  void rejectsSettingAndNamesTheFix(String key, String value, String expectedText) {
    assertThatThrownBy(() -> spark.runApplication(Map.of(key, value), (session, context) -> {}))
        .hasMessageContaining(expectedText);
  }

  @Test
  void rejectsCredentialOfAnotherClusterDespiteFallback() throws IOException {
    try (LocalCluster other =
        LocalCluster.create(LocalClusterSpec.builder(environment.createDirectory()).build())) {
      Map<String, String> settings =
          Map.of(
              "spark.faro.fallback",
              "true",
              "spark.faro.credential-file",
              other.getClientProperties().get("credential-file"));
      assertThatThrownBy(() -> spark.runApplication(settings, (session, context) -> {}))
          .hasMessageContaining("Cannot register with Faro");
    }
  }

  @Test
  void keepsCredentialsOutOfSettingsAndLog() throws IOException {
    spark.runApplication(
        (session, context) -> {
          Datasets.assertComplete(Datasets.shuffle(Datasets.createIntegers(context, 9, 2), 2), 9);
          // The UI's environment page and the event log show these.
          assertThat(context.getConf().toDebugString()).doesNotContain("faro1.");
          assertThat(System.getProperties().toString()).doesNotContain("faro1.");
        });
    assertThat(environment.readClientCredential()).startsWith("faro1.");
    assertThat(Files.readString(spark.getLogFile())).contains("Faro").doesNotContain("faro1.");
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void loadsRelocatedEpoll() {
    spark.runApplication(
        (session, context) ->
            Class.forName("io.faro.shaded.io.netty.channel.epoll.Epoll")
                .getMethod("ensureAvailability")
                .invoke(null));
  }
}
