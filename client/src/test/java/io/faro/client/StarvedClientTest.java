package io.faro.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.faro.core.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A client whose loop is so far behind that each task waits for 400 ms. The servers are idle. */
class StarvedClientTest extends ClientTestBase {
  private static final Duration QUEUE_DELAY = Duration.ofMillis(400);

  @Test
  void sendsNoDuplicateAndConnectsToNoFurtherServer() {
    startCluster(20);
    try (FaroClient starved =
        new FaroClient(clientProcess, clientHost, newDelayedLoop(), getSettings())) {
      List<CompletableFuture<MapCommit>> attempts = new ArrayList<>();
      for (int attemptId = 0; attemptId < 10; attemptId++) {
        MapWriter writer = starved.newWriter(handle, attemptId);
        writeRandomBytes(writer, attemptId, 0, 100);
        attempts.add(writer.commit());
        scheduler.runFor(SECOND);
      }
      attempts.forEach(attempt -> commits.add(await(attempt, Duration.ofMinutes(1))));
      assertComplete(startRead(starved), Duration.ofMinutes(1));

      assertThat(starved.getStatistics().redirectedSliceCount()).isZero();
    }
    scheduler.runFor(Duration.ofSeconds(5));
    assertThat(servers.stream().mapToInt(server -> server.blocks.size()).sum()).isEqualTo(20);
    assertThat(servers.subList(3, 20)).allMatch(server -> server.probeCount == 0);
  }

  private EventLoop newDelayedLoop() {
    EventLoop loop = clientProcess.newEventLoop("starved");
    return new EventLoop() {
      @Override
      public void execute(Runnable task) {
        loop.schedule(QUEUE_DELAY, task);
      }

      @Override
      public Timer schedule(Duration delay, Runnable task) {
        return loop.schedule(delay.plus(QUEUE_DELAY), task);
      }

      @Override
      public Timer scheduleRepeating(Duration interval, Runnable task) {
        return loop.scheduleRepeating(interval.plus(QUEUE_DELAY), task);
      }
    };
  }
}
