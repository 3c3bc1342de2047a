package io.faro.client.internal.connection;

import io.faro.client.WaitCause;
import io.faro.transport.proto.WaitTimes;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/** Collects one application's wait times for the statistics and for operators. Thread-safe. */
public final class WaitRecorder {
  private final ClientMetrics metrics;
  private final Map<WaitCause, Long> unreportedNanos = new EnumMap<>(WaitCause.class);

  WaitRecorder(ClientMetrics metrics) {
    this.metrics = metrics;
  }

  public synchronized void addWait(WaitCause cause, long nanos) {
    metrics.addWait(cause, nanos);
    unreportedNanos.merge(cause, nanos, Long::sum);
  }

  /** Returns the times since the previous call. */
  synchronized WaitTimes takeUnreported() {
    return WaitTimes.newBuilder()
        .setPushMillis(takeMillis(WaitCause.PUSH))
        .setFlowControlMillis(takeMillis(WaitCause.FLOW_CONTROL))
        .setWriteRedirectMillis(takeMillis(WaitCause.WRITE_REDIRECT))
        .setFetchMillis(takeMillis(WaitCause.FETCH))
        .setReadUnavailableMillis(takeMillis(WaitCause.READ_UNAVAILABLE))
        .build();
  }

  private long takeMillis(WaitCause cause) {
    return TimeUnit.NANOSECONDS.toMillis(
        Objects.requireNonNullElse(unreportedNanos.remove(cause), 0L));
  }
}
