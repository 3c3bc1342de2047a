package io.faro.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.faro.client.Application;
import io.faro.transport.AdminMethods;
import io.faro.transport.proto.ApplicationRequest;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class LeaseExpiryTest extends SimulationTestBase {
  private final SimulatedCluster cluster = startCluster(Topology.withoutRacks(3));
  private final SimulatedClient driver = new SimulatedClient(cluster, "driver");
  private final Application application = driver.registerApplication(cluster);

  @Test
  void pausedDriverRegistersAgainBeforeItsNextRenewal() {
    driver.writeShuffle(application, 0, "before the pause");
    assertThat(application.ensureRegistered()).isCompletedWithValue(application);
    driver.process.pause();
    cluster.scheduler.runFor(Duration.ofMinutes(11));
    driver.process.resume();

    CompletableFuture<Application> concurrentCall = application.ensureRegistered();
    Application successor = cluster.await("the registration", application.ensureRegistered());

    assertThat(application.hasEnded()).isTrue();
    assertThat(successor.getApplicationId()).isGreaterThan(application.getApplicationId());
    assertThat(cluster.await("the concurrent call", concurrentCall)).isSameAs(successor);
    assertThat(driver.readShuffle(driver.writeShuffle(successor, 0, "recomputed")))
        .isEqualTo("recomputed");
  }

  @Test
  void driverThatIsCutOffWithAServerKeepsWhatItReads() {
    SimulatedClient.Shuffle shuffle = driver.writeShuffle(application, 0, "text");
    int serverId = shuffle.handle().getPlacement(0).pinnedServerIds().get(0);
    SimulatedServer server =
        cluster.getServers().stream()
            .filter(holder -> cluster.getStatus(holder).getServerId() == serverId)
            .findAny()
            .orElseThrow();
    Set<String> rackHosts = Set.of("driver", server.getHost());
    Runnable reconnect =
        cluster.network.partition(
            (source, destination) -> rackHosts.contains(source) != rackHosts.contains(destination));
    for (int minute = 0; minute < 12; minute++) {
      cluster.scheduler.runFor(Duration.ofMinutes(1));
      assertThat(driver.readShuffle(shuffle)).isEqualTo("text");
    }
    reconnect.run();
    cluster.scheduler.runFor(Duration.ofMinutes(1));

    assertThat(application.hasEnded()).isFalse();
    assertThat(driver.readShuffle(shuffle)).isEqualTo("text");
  }

  @Test
  void outageOfTheCoordinatorsDelaysOnlyOneCall() {
    cluster.coordinators.killAll();
    cluster.scheduler.runFor(Duration.ofMinutes(11));

    CompletableFuture<Application> firstCall = application.ensureRegistered();
    cluster.scheduler.runFor(Duration.ofSeconds(2));
    assertThat(firstCall).isCompletedWithValue(application);
    cluster.scheduler.runFor(Duration.ofMinutes(1));
    assertThat(application.ensureRegistered()).isCompletedWithValue(application);
  }

  @Test
  void evictedApplicationEndsWithoutAnErrorAndDoesNotRegisterAgain() {
    cluster.call(
        AdminMethods.EVICT_APPLICATION,
        ApplicationRequest.newBuilder()
            .setApplication(Long.toString(application.getApplicationId()))
            .build());
    CompletableFuture<Void> deletion = application.deleteShuffle(0, 1);
    cluster.scheduler.runFor(Duration.ofSeconds(3));

    assertThat(deletion).isCompleted();
    assertThatThrownBy(() -> cluster.await("the refusal", application.ensureRegistered()))
        .hasMessageEndingWith("was evicted");
    assertThat(application.end()).isCompleted();
  }
}
