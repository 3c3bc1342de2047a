package io.faro.coordinator.raft;

import io.faro.coordinator.proto.PeerIdentity;
import io.faro.coordinator.proto.StateSnapshot;
import io.faro.coordinator.state.ClusterState;
import io.faro.coordinator.state.InitialStates;
import io.faro.core.Address;
import io.faro.core.config.ConfigurationException;
import io.faro.core.runtime.Platform;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/** Creates Raft groups. Each starts with one member, whose leader then adds the others. */
public final class GroupBootstrap {
  private GroupBootstrap() {}

  /** Makes the coordinator at {@code address} the first member of a new cluster. */
  public static void createCluster(
      Platform platform, Path dataDirectory, Address address, List<Address> coordinators)
      throws IOException {
    if (!coordinators.contains(address)) {
      throw new ConfigurationException(
          "option 'coordinators' must include this coordinator's advertised address " + address);
    }
    try (DataDirectory directory = DataDirectory.open(dataDirectory)) {
      if (directory.readIdentity().isPresent()) {
        throw new ConfigurationException("data-dir " + directory + " is already initialized");
      }
      directory.writeIdentity(
          newFirstIdentity(
              platform,
              address,
              InitialStates.createCluster(
                  newUuid(platform), platform.getEpochMillis(), coordinators)));
    }
  }

  /** Starts a new group from the log of a stopped coordinator, and returns the group's state. */
  public static ClusterState recoverCluster(Platform platform, Path dataDirectory, Address address)
      throws IOException {
    try (DataDirectory directory = DataDirectory.open(dataDirectory)) {
      PeerIdentity identity =
          directory.readIdentity().orElseThrow(() -> newMissingStateException(directory));
      new StorageRepair(directory.getGroupDirectory(identity)).truncateOpenSegment(true);
      StateSnapshot recoveredState;
      try (RaftMember member =
          new RaftMember(
              directory,
              identity,
              (peer, method, request) ->
                  CompletableFuture.failedFuture(new IOException("offline")))) {
        recoveredState = member.readLatestState();
      }
      if (!ClusterState.fromSnapshot(recoveredState).hasCluster()) {
        if (!identity.hasInitialState()) {
          throw newMissingStateException(directory);
        }
        recoveredState = identity.getInitialState();
      }
      StateSnapshot recovered =
          InitialStates.recoverCluster(recoveredState, address, platform.getEpochMillis());
      directory.replaceIdentity(newFirstIdentity(platform, address, recovered));
      return ClusterState.fromSnapshot(recovered);
    }
  }

  static PeerIdentity.Builder newIdentity(Platform platform, String groupId, String address) {
    return PeerIdentity.newBuilder()
        .setGroupId(groupId)
        .setPeerId(HexFormat.of().toHexDigits(platform.getRandom().nextLong()))
        .setAddress(address);
  }

  private static PeerIdentity newFirstIdentity(
      Platform platform, Address address, StateSnapshot state) {
    return newIdentity(platform, newUuid(platform), address.toString())
        .setInitialState(state)
        .setFeatureLevel(ClusterState.fromSnapshot(state).getFeatureLevel().getNumber())
        .build();
  }

  private static String newUuid(Platform platform) {
    return new UUID(platform.getRandom().nextLong(), platform.getRandom().nextLong()).toString();
  }

  private static ConfigurationException newMissingStateException(DataDirectory directory) {
    return new ConfigurationException(
        "data-dir "
            + directory
            + " holds no cluster state; recover from another coordinator's directory or from a backup");
  }
}
