package io.faro.coordinator.leader;

import io.faro.coordinator.membership.ServerChannel;
import io.faro.core.runtime.Platform;
import io.faro.transport.Methods;
import io.faro.transport.proto.Empty;
import io.faro.transport.rpc.Session;
import java.util.concurrent.TimeUnit;

/**
 * A server's connection, with the times of its heartbeats as the I/O thread sees them. So a backlog
 * of the leader's loop or log makes no server look silent. Thread-safe.
 */
final class HeartbeatChannel implements ServerChannel {
  private final Platform platform;
  private final Session session;
  private int unansweredCount;
  private long lastAnswerNanos;

  HeartbeatChannel(Platform platform, Session session) {
    this.platform = platform;
    this.session = session;
  }

  synchronized void recordArrival() {
    unansweredCount++;
  }

  synchronized void recordAnswer() {
    unansweredCount--;
    lastAnswerNanos = platform.getNanoTime();
  }

  @Override
  public synchronized long getIdleMillis() {
    return unansweredCount > 0
        ? 0
        : TimeUnit.NANOSECONDS.toMillis(platform.getNanoTime() - lastAnswerNanos);
  }

  @Override
  public boolean isOpen() {
    return session.isOpen();
  }

  @Override
  public void requestHeartbeat() {
    session.sendNotification(Methods.HEARTBEAT_REQUESTED, Empty.getDefaultInstance());
  }
}
