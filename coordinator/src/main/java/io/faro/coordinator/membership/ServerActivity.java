package io.faro.coordinator.membership;

import io.faro.transport.proto.HeartbeatRequest;
import io.faro.transport.rpc.RpcConnection;
import org.jspecify.annotations.Nullable;

/** What the leader has heard from one incarnation of a server. It is not replicated. */
public final class ServerActivity {
  public static final long HEARTBEAT_INTERVAL_MILLIS = 1_000;
  private static final long LIVE_MILLIS = 3 * HEARTBEAT_INTERVAL_MILLIS;

  private static final long MIN_RATE_SAMPLE_MILLIS = 900;
  private static final double RATE_SAMPLE_WEIGHT = 0.3;

  private HeartbeatRequest heartbeat = HeartbeatRequest.getDefaultInstance();
  private @Nullable ServerChannel channel;
  private long lastContactMillis;
  private boolean heartbeatRequested;
  private long nextInventoryMillis;
  private long settledMapVersion;
  private long rateSampleMillis;
  private long rateSamplePushedBytes;
  private double pushBytesPerSecond;

  public ServerActivity(long nowMillis, long firstInventoryMillis) {
    this.lastContactMillis = nowMillis;
    this.nextInventoryMillis = firstInventoryMillis;
  }

  public void recordHeartbeat(
      HeartbeatRequest request, ServerChannel requestChannel, long nowMillis) {
    long sampleMillis = nowMillis - rateSampleMillis;
    if (!hasHeartbeat() || sampleMillis >= MIN_RATE_SAMPLE_MILLIS) {
      long pushedBytes = request.getLoad().getPushedBytes();
      if (hasHeartbeat()) {
        double rate = (pushedBytes - rateSamplePushedBytes) * 1e3 / sampleMillis;
        pushBytesPerSecond += RATE_SAMPLE_WEIGHT * (rate - pushBytesPerSecond);
      }
      rateSampleMillis = nowMillis;
      rateSamplePushedBytes = pushedBytes;
    }
    heartbeat = request.hasInventory() ? request.toBuilder().clearInventory().build() : request;
    if (request.getUnderReplicatedBytes() == 0) {
      settledMapVersion = request.getKnownMapVersion();
    }
    channel = requestChannel;
    lastContactMillis = nowMillis;
    heartbeatRequested = false;
  }

  /** Asks the server to send a heartbeat now, at most once between two heartbeats. */
  void requestHeartbeat() {
    if (channel != null && !heartbeatRequested) {
      heartbeatRequested = true;
      channel.requestHeartbeat();
    }
  }

  /** Returns whether the next heartbeat should bring an inventory. */
  public boolean isInventoryDue(long nowMillis) {
    return nowMillis + HEARTBEAT_INTERVAL_MILLIS >= nextInventoryMillis;
  }

  public void scheduleInventory(long dueMillis) {
    nextInventoryMillis = dueMillis;
  }

  public boolean hasHeartbeat() {
    return channel != null;
  }

  /** Returns the last heartbeat, without its inventory; the default instance before the first. */
  public HeartbeatRequest getHeartbeat() {
    return heartbeat;
  }

  /** Returns the last map version under which the server reported no under-replicated bytes. */
  public long getSettledMapVersion() {
    return settledMapVersion;
  }

  long getSilenceMillis(long nowMillis) {
    long silenceMillis = nowMillis - lastContactMillis;
    return channel != null && channel.isOpen()
        ? Math.min(silenceMillis, channel.getIdleMillis())
        : silenceMillis;
  }

  /** Returns whether the last heartbeat is recent and its connection is still open. */
  boolean isLive(long nowMillis) {
    return channel != null && channel.isOpen() && getSilenceMillis(nowMillis) <= LIVE_MILLIS;
  }

  /** Returns whether the next heartbeat is as late as the response of a silent peer. */
  boolean isHeartbeatOverdue(long nowMillis) {
    return hasHeartbeat()
        && getSilenceMillis(nowMillis)
            >= HEARTBEAT_INTERVAL_MILLIS + RpcConnection.SILENCE_TIMEOUT.toMillis();
  }

  double getPushBytesPerSecond() {
    return pushBytesPerSecond;
  }
}
