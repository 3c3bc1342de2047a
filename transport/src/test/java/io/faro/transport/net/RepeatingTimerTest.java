package io.faro.transport.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.faro.core.runtime.EventLoop;
import io.faro.core.runtime.SystemPlatform;
import io.netty.util.concurrent.DefaultEventExecutor;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class RepeatingTimerTest {
  @Test
  void platformTimerContinuesAfterAnException() throws InterruptedException {
    try (SystemPlatform platform = new SystemPlatform()) {
      assertTimerContinues(platform.newEventLoop("test"));
    }
  }

  @Test
  void networkTimerContinuesAfterAnException() throws InterruptedException {
    DefaultEventExecutor executor = new DefaultEventExecutor();
    try {
      assertTimerContinues(new NettyLoop(executor));
    } finally {
      executor.shutdownGracefully(0, 0, TimeUnit.SECONDS);
    }
  }

  private static void assertTimerContinues(EventLoop loop) throws InterruptedException {
    CountDownLatch remainingRuns = new CountDownLatch(2);
    loop.scheduleRepeating(
        Duration.ofMillis(1),
        () -> {
          remainingRuns.countDown();
          if (remainingRuns.getCount() == 1) {
            throw new IllegalStateException("injected failure of the first run");
          }
        });
    assertThat(remainingRuns.await(30, TimeUnit.SECONDS)).as("a second run").isTrue();
  }
}
