package io.faro.cli.support;

import java.time.Duration;
import org.awaitility.Awaitility;
import org.awaitility.core.ConditionFactory;

/** Waits for real processes. The timeout only ends a test that has failed. */
public final class Waits {
  private Waits() {}

  public static ConditionFactory await() {
    return Awaitility.await()
        .atMost(Duration.ofMinutes(3))
        .pollInterval(Duration.ofMillis(50))
        .pollInSameThread();
  }
}
