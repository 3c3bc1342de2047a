package io.faro.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.faro.coordinator.membership.ServerChannel;
import io.faro.core.FeatureLevel;
import io.faro.transport.proto.HeartbeatRequest;
import io.faro.transport.proto.MountPoint;
import io.faro.transport.proto.RegisterServerRequest;
import io.faro.transport.proto.RegisterServerResponse;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A server whose data directories are empty takes its name back only if its disks are erased. */
class EmptyDirectoriesTest {
  private static final MountPoint MOUNTED = newMountPoint("/mnt/disk", "/mnt/disk");
  private static final MountPoint UNMOUNTED = newMountPoint("/mnt/disk", "/");

  private final FakeCluster cluster = new FakeCluster(1);
  private long incarnation;

  @Test
  void refusesAMountThatCoversTheDirectoryOfAFirstStart() {
    registerWithoutIdentity(UNMOUNTED);

    assertThatThrownBy(() -> registerWithoutIdentity(MOUNTED))
        .hasMessageContaining("the new mount /mnt/disk may cover its blocks");
  }

  @Test
  void refusesAStartThatOmitsAnAddedDisk() {
    int serverId = registerWithoutIdentity(MOUNTED).getServerId();
    MountPoint second = newMountPoint("/mnt/second", "/mnt/second");
    sendHeartbeat(serverId, MOUNTED, second.toBuilder().setAdded(true).build());
    cluster.failOver();

    assertThatThrownBy(() -> registerWithoutIdentity(MOUNTED))
        .hasMessageContainingAll("/mnt/second was added", "data-dirs");
    assertThat(registerWithoutIdentity(MOUNTED, second).getServerId()).isNotIn(0, serverId);
  }

  @Test
  void acceptsOtherDirectoriesInPlaceOfConfiguredOnes() {
    int serverId = registerWithoutIdentity(MOUNTED).getServerId();

    assertThat(registerWithoutIdentity(newMountPoint("/other", "/")).getServerId())
        .isNotIn(0, serverId);
  }

  @Test
  void tellsOnlyAReplacementThatItsBlocksAreLost() {
    assertThat(registerWithoutIdentity(MOUNTED).getReplacesDirectories()).isFalse();
    assertThat(repeatRegistration(MOUNTED).getReplacesDirectories()).isFalse();

    assertThat(registerWithoutIdentity(MOUNTED).getReplacesDirectories()).isTrue();
    assertThat(repeatRegistration(MOUNTED).getReplacesDirectories()).isTrue();
  }

  private RegisterServerResponse registerWithoutIdentity(MountPoint... mountPoints) {
    incarnation++;
    return repeatRegistration(mountPoints);
  }

  private RegisterServerResponse repeatRegistration(MountPoint... mountPoints) {
    RegisterServerRequest request =
        RegisterServerRequest.newBuilder()
            .setName("tested")
            .setAddress("tested:1")
            .setVersion("1")
            .setMaxFeatureLevel(FeatureLevel.LATEST.getNumber())
            .setIncarnation(incarnation)
            .addAllMountPoints(List.of(mountPoints))
            .build();
    return cluster.call(leader -> leader.registerServer(request));
  }

  private void sendHeartbeat(int serverId, MountPoint... mountPoints) {
    HeartbeatRequest request =
        HeartbeatRequest.newBuilder()
            .setServerId(serverId)
            .setIncarnation(incarnation)
            .addAllMountPoints(List.of(mountPoints))
            .build();
    ServerChannel channel =
        new ServerChannel() {
          @Override
          public boolean isOpen() {
            return false;
          }

          @Override
          public void requestHeartbeat() {}
        };
    cluster.call(
        leader ->
            leader.membership.recordHeartbeat(
                leader.membership.getRegisteredServer(request), request, channel));
  }

  private static MountPoint newMountPoint(String directory, String path) {
    return MountPoint.newBuilder().setDataDirectory(directory).setPath(path).build();
  }
}
