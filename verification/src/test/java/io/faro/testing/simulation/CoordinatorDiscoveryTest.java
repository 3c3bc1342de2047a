package io.faro.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.faro.client.Application;
import io.faro.client.ApplicationInfo;
import io.faro.coordinator.proto.ApplicationRecord;
import io.faro.coordinator.proto.Change;
import io.faro.coordinator.state.ClusterState;
import io.faro.core.Address;
import io.faro.core.Durability;
import io.faro.testing.simulation.SimulatedClient.Shuffle;
import io.faro.transport.auth.Principal;
import io.faro.transport.auth.Role;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** How a driver finds the leader after it has lost the coordinator that it knew. */
class CoordinatorDiscoveryTest extends SimulationTestBase {
  private final SimulatedCluster cluster = startCluster(Topology.withoutRacks(2));
  private final SimulatedClient driver = new SimulatedClient(cluster, "driver");
  private final List<Address> addresses = cluster.coordinators.getAddresses();

  @Test
  void driverLearnsTheGroupFromItsLease() {
    Application application = registerAtFirstCoordinator();
    Shuffle shuffle = driver.writeShuffle(application, 0, "text");
    Runnable endPartition =
        cluster.network.partition(
            (source, destination) ->
                source.equals("driver") && !destination.contains("coordinator"));
    cutOffFirstCoordinator();
    cluster.coordinators.electLeader();
    cluster.scheduler.runFor(Duration.ofMinutes(11));
    endPartition.run();

    assertThat(driver.readShuffle(shuffle)).isEqualTo("text");
    assertThat(shuffle.handle().decodeCoordinators()).containsAll(addresses);
  }

  @Test
  void driverThatMissedTheChangeLearnsTheGroupFromAServer() {
    restartWithMembers(addresses.subList(0, 1));
    Shuffle shuffle = driver.writeShuffle(registerAtFirstCoordinator(), 0, "text");
    cutOffFirstCoordinator();
    restartWithMembers(addresses.subList(1, 3));
    cluster.coordinators.electLeader();
    cluster.scheduler.runFor(Duration.ofMinutes(11));

    assertThat(driver.readShuffle(shuffle)).isEqualTo("text");
  }

  /** With 5,000 applications, a failed renewal backs off for up to 10 s. */
  @Test
  void driverThatStartsJobsDoesNotWaitOutItsBackoffAfterAFailover() {
    ClusterState state = ClusterState.fromSnapshot(cluster.coordinators.takeSnapshot());
    for (int id = 1; id <= 5_000; id++) {
      state.applyChange(
          Change.newBuilder()
              .setPutApplication(ApplicationRecord.newBuilder().setApplicationId(id))
              .build());
    }
    cluster.coordinators.restartFrom(state.toSnapshot());
    Application application = driver.registerApplication(cluster);
    for (int second = 0; second < 300; second++) {
      if (second % 15 == 0) {
        cluster.coordinators.killAll();
      } else if (second % 15 == 2) {
        cluster.coordinators.electLeader();
      }
      cluster.scheduler.runFor(Duration.ofSeconds(1));
      cluster.await("the check", application.ensureRegistered());
      assertThat(application.getClusterStatus().renewalDelay()).isLessThan(Duration.ofSeconds(5));
    }
  }

  private Application registerAtFirstCoordinator() {
    cluster.scheduler.runFor(Duration.ofSeconds(5));
    return cluster.await(
        "the registration",
        driver.client.registerApplication(
            addresses.subList(0, 1),
            () -> cluster.keyRing.issue(Principal.of(Role.CLIENT)),
            new ApplicationInfo("test", "user", "", Durability.REPLICATED)));
  }

  private void cutOffFirstCoordinator() {
    cluster.network.partition(
        (source, destination) ->
            source.equals("driver") && destination.equals(addresses.get(0).host()));
  }

  /** The first coordinator leads afterwards. */
  private void restartWithMembers(List<Address> members) {
    ClusterState state = ClusterState.fromSnapshot(cluster.coordinators.takeSnapshot());
    state.applyChange(
        Change.newBuilder()
            .setPutCluster(
                state.getCluster().toBuilder()
                    .clearCoordinatorAddresses()
                    .addAllCoordinatorAddresses(members.stream().map(Address::toString).toList()))
            .build());
    cluster.coordinators.restartFrom(state.toSnapshot());
  }
}
