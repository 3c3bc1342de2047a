package io.faro.testing.regression;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.faro.client.BlockingReader;
import io.faro.client.ClientOptions;
import io.faro.client.DataUnavailableException;
import io.faro.client.FaroClient;
import io.faro.client.FaroException;
import io.faro.client.LocationHint;
import io.faro.client.ReadRequest;
import io.faro.client.ShuffleHandle;
import io.faro.client.ShuffleSpec;
import io.faro.coordinator.raft.GroupBootstrap;
import io.faro.coordinator.state.ClusterState;
import io.faro.core.Address;
import io.faro.core.Durability;
import io.faro.core.config.Configuration;
import io.faro.core.placement.ClusterMap;
import io.faro.core.placement.Member;
import io.faro.core.runtime.Platform;
import io.faro.core.runtime.SystemPlatform;
import io.faro.server.ServerSettings;
import io.faro.server.ShuffleServer;
import io.faro.storage.StorageSettings;
import io.faro.storage.file.LocalFileAccess;
import io.faro.transport.ProtoConversions;
import io.faro.transport.auth.KeyRing;
import io.faro.transport.auth.Principal;
import io.faro.transport.net.NettyNetwork;
import io.faro.transport.net.Tls;
import io.faro.transport.rpc.RpcServer;
import io.faro.transport.rpc.RpcService;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Opens the data directories of a cluster that ran an earlier release: one coordinator, and two
 * servers with two disks each. One application wrote {@link #getContent} to shuffles 0 to 2, of
 * which 1 and 2 have several groups, and deleted shuffle 2.
 */
@ParameterizedClass
@CsvSource({"0.1.0, 1", "0.2.0, 1799557584193", "0.2.1, 1886972921191071"})
class PreviousReleaseDataTest {
  private static final int ATTEMPT_COUNT = 4;
  private static final int PARTITION_COUNT = 12;

  private final Platform platform = new SystemPlatform();
  private final KeyRing keyRing = KeyRing.generate(platform.getRandom());
  private final String version;
  private final long applicationId;
  @TempDir Path directory;

  PreviousReleaseDataTest(String version, long applicationId) {
    this.version = version;
    this.applicationId = applicationId;
  }

  @BeforeEach
  void unpackDirectories() throws IOException {
    try (ZipInputStream archive =
        new ZipInputStream(getClass().getResourceAsStream("/golden/cluster-" + version + ".zip"))) {
      for (ZipEntry entry = archive.getNextEntry(); entry != null; entry = archive.getNextEntry()) {
        Path file = directory.resolve(entry.getName());
        Files.createDirectories(file.getParent());
        Files.copy(archive, file);
      }
    }
  }

  @AfterEach
  void closePlatform() {
    platform.close();
  }

  @ParameterizedTest
  @CsvSource({"server-1, true", "server-2, false"})
  void eachServerAloneServesEveryByte(String name, boolean keepCheckpoints) throws IOException {
    List<Path> disks =
        List.of(directory.resolve(name + "/data-1"), directory.resolve(name + "/data-2"));
    for (Path disk : keepCheckpoints ? List.<Path>of() : disks) {
      Files.delete(disk.resolve("checkpoint"));
    }
    try (NettyNetwork network = new NettyNetwork(1, Tls.DISABLED);
        RpcServer emptyCoordinator =
            new RpcServer(platform, network, () -> keyRing, new RpcService());
        ShuffleServer server =
            startServer(
                name, disks, network, emptyCoordinator.listen(new Address("127.0.0.1", 0)));
        FaroClient client = FaroClient.open(Configuration.parse(Map.of(), ClientOptions.ALL))) {
      for (int shuffleId = 0; shuffleId < 2; shuffleId++) {
        for (int partition = 0; partition < PARTITION_COUNT; partition++) {
          List<String> streams = readPartition(client, server, shuffleId, partition);
          assertThat(streams).hasSize(ATTEMPT_COUNT);
          for (int attemptId = 0; attemptId < ATTEMPT_COUNT; attemptId++) {
            assertThat(streams.get(attemptId))
                .isEqualTo(getContent(shuffleId, attemptId, partition));
          }
        }
      }
      assertDeletedShuffleIsUnreadable(server, keepCheckpoints);
    }
  }

  @Test
  void coordinatorHasItsServersApplicationAndDeletion() throws IOException {
    ClusterState state =
        GroupBootstrap.recoverCluster(
            platform, directory.resolve("coordinator-1/data"), new Address("127.0.0.1", 9700));

    assertThat(state.getServers())
        .map(server -> server.getRegistration().getName())
        .containsExactlyInAnyOrder("server-1", "server-2");
    assertThat(state.getApplications())
        .map(application -> application.getRegistration().getName())
        .containsExactly("golden");
    assertThat(state.getDeletions(applicationId)).containsOnlyKeys(2);
  }

  /**
   * Only a checkpoint names the deletion. Without it, and without a coordinator, the read times
   * out.
   */
  private void assertDeletedShuffleIsUnreadable(ShuffleServer server, boolean hasCheckpoints)
      throws IOException {
    Map<String, String> options = hasCheckpoints ? Map.of() : Map.of("read.timeout", "5s");
    try (FaroClient client = FaroClient.open(Configuration.parse(options, ClientOptions.ALL))) {
      assertThatThrownBy(() -> readPartition(client, server, 2, 0))
          .isExactlyInstanceOf(
              hasCheckpoints ? FaroException.class : DataUnavailableException.class)
          .hasMessageContaining(
              hasCheckpoints ? "was deleted" : "attempt 0, 1, 2, 3 are unavailable");
    }
  }

  private static String getContent(int shuffleId, int attemptId, int partition) {
    return "%d/%d/%d;"
        .formatted(shuffleId, attemptId, partition)
        .repeat(partition == 5 && attemptId == 0 ? 200_000 : 1 + 7 * partition);
  }

  private ShuffleServer startServer(
      String name, List<Path> disks, NettyNetwork network, Address coordinator) {
    ServerSettings settings =
        ServerSettings.of(
            name,
            new Address("127.0.0.1", 0),
            List.of(coordinator),
            StorageSettings.of(disks, 16 << 20));
    return ShuffleServer.start(
            settings, platform, network, new LocalFileAccess(false), () -> keyRing)
        .join();
  }

  private List<String> readPartition(
      FaroClient client, ShuffleServer server, int shuffleId, int partition) throws IOException {
    Member member =
        new Member(server.getServerId(), server.getAddress(), 0, Member.Status.ACTIVE, 0);
    // The version exceeds that of the server's saved map, whose addresses are outdated.
    ClusterMap clusterMap = new ClusterMap(1000, List.of(member));
    ShuffleHandle handle =
        ShuffleHandle.create(
            new ShuffleSpec(shuffleId, PARTITION_COUNT, 0, Durability.REPLICATED),
            List.of(List.of(member.serverId())),
            keyRing.issue(Principal.ofApplication(applicationId)),
            clusterMap.getVersion(),
            ProtoConversions.encodeClusterMap(clusterMap));
    ReadRequest.Builder request = ReadRequest.newBuilder();
    for (int attemptId = 0; attemptId < ATTEMPT_COUNT; attemptId++) {
      request.addStream(attemptId, LocationHint.NONE, partition);
    }
    List<String> streams = new ArrayList<>();
    try (BlockingReader reader = new BlockingReader(client.newReader(handle, request.build()))) {
      while (reader.nextStream()) {
        streams.add(new String(reader.openStream().readAllBytes(), UTF_8));
      }
    }
    return streams;
  }
}
