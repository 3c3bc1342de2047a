package io.faro.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.faro.coordinator.proto.PeerIdentity;
import io.faro.coordinator.state.ClusterState;
import io.faro.core.Address;
import io.faro.core.FeatureLevel;
import io.faro.core.config.ConfigurationException;
import io.faro.core.runtime.Platform;
import io.faro.core.runtime.SystemPlatform;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GroupBootstrapTest {
  private static final Address ADDRESS = Address.parse("127.0.0.1:9700");

  private final Platform platform = new SystemPlatform();
  @TempDir private Path directory;

  @AfterEach
  void closePlatform() {
    platform.close();
  }

  @Test
  void secondInitializationIsRefused() throws IOException {
    createCluster();
    assertThatThrownBy(this::createCluster)
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContaining("already initialized");
  }

  @Test
  void applicationIdsStartAtTheTimeOfTheInitialization() throws IOException {
    long startMillis = platform.getEpochMillis();
    createCluster();

    try (DataDirectory opened = DataDirectory.open(directory)) {
      ClusterState state =
          ClusterState.fromSnapshot(opened.readIdentity().orElseThrow().getInitialState());
      assertThat(state.getCluster().getNextApplicationId())
          .isBetween(startMillis, platform.getEpochMillis());
    }
  }

  @Test
  void initialGroupMustIncludeThisCoordinator() {
    assertThatThrownBy(
            () ->
                GroupBootstrap.createCluster(
                    platform, directory, ADDRESS, Address.parseList("127.0.0.1:9701")))
        .hasMessageContaining("must include this coordinator's advertised address 127.0.0.1:9700");
  }

  @Test
  void emptyDirectoryCannotBeRecovered() {
    assertThatThrownBy(() -> GroupBootstrap.recoverCluster(platform, directory, ADDRESS))
        .hasMessageContaining("holds no cluster state");
  }

  @Test
  void identityOfANewClusterIsUnusableForEarlierReleases() throws IOException {
    createCluster();
    byte[] content = Files.readAllBytes(directory.resolve("identity"));
    PeerIdentity stored =
        PeerIdentity.parseFrom(Arrays.copyOf(content, content.length - Integer.BYTES));

    assertThat(stored.getAddress()).contains("start version 0.3.0 or later");
    assertThat(stored.getGroupId()).contains("start version 0.3.0 or later");
  }

  @Test
  void identityOfALaterFeatureLevelIsRefused() throws IOException {
    createCluster();
    try (DataDirectory opened = DataDirectory.open(directory)) {
      opened.writeIdentity(
          opened.readIdentity().orElseThrow().toBuilder()
              .setFeatureLevel(FeatureLevel.LATEST.getNumber() + 1)
              .build());
    }
    assertThatThrownBy(() -> GroupBootstrap.recoverCluster(platform, directory, ADDRESS))
        .hasMessageContaining("start the version that wrote it");
  }

  @Test
  void corruptIdentityIsReported() throws IOException {
    createCluster();
    byte[] content = Files.readAllBytes(directory.resolve("identity"));
    content[5] ^= 1;
    Files.write(directory.resolve("identity"), content);
    assertThatThrownBy(() -> GroupBootstrap.recoverCluster(platform, directory, ADDRESS))
        .hasMessageContaining("is corrupt");
  }

  @Test
  void recoveryByRootKeepsTheOwnerOfTheIdentity() throws IOException {
    assumeTrue("root".equals(System.getProperty("user.name")), "changing an owner needs root");
    createCluster();
    Path identity = Files.setAttribute(directory.resolve("identity"), "unix:uid", 4_711);
    GroupBootstrap.recoverCluster(platform, directory, ADDRESS);

    assertThat(Files.getAttribute(identity, "unix:uid")).isEqualTo(4_711);
  }

  private void createCluster() throws IOException {
    GroupBootstrap.createCluster(platform, directory, ADDRESS, List.of(ADDRESS));
  }
}
