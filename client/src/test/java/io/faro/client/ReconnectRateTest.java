package io.faro.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.faro.core.Durability;
import io.faro.testing.support.SimulatedProcess;
import io.faro.transport.net.StreamHandler;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** How often a client connects to a server that completes no handshake. */
class ReconnectRateTest extends ClientTestBase {
  @ParameterizedTest
  @CsvSource({"true, 40", "false, 4"})
  void theRateDoesNotDependOnTheNumberOfWaitingRequests(boolean refuses, int maxConnectionCount)
      throws IOException {
    startCluster(3, Durability.DISK);
    commitAttempt(0, 10);
    getServer(1).stop();
    ReadRequest request = newRequest(0, 4);
    AtomicInteger connectionCount = new AtomicInteger();
    network
        .attach(new SimulatedProcess(scheduler, getServer(1).host))
        .listen(
            getServer(1).getAddress(),
            stream -> {
              connectionCount.incrementAndGet();
              if (refuses) {
                stream.close();
              }
              return new SilentHandler();
            });

    for (int attemptId = 1; attemptId <= 100; attemptId++) {
      new RecordedRead(client.newReader(handle, request)).readToEnd();
      startAttempt(attemptId, 10);
      scheduler.runFor(Duration.ofMillis(100));
    }

    assertThat(connectionCount.get()).isBetween(1, maxConnectionCount);
  }

  private static final class SilentHandler implements StreamHandler {
    @Override
    public void onBytes(ByteBuf bytes) {}

    @Override
    public ByteBuf acquireReadBuffer() {
      return null;
    }

    @Override
    public void onClosed(String reason) {}
  }
}
