package io.faro.coordinator.membership;

/** The connection on which a server sent a heartbeat. */
public interface ServerChannel {
  boolean isOpen();

  /**
   * Returns the time since a heartbeat was last answered, or 0 while one is unanswered: the server
   * sends the next one only after the answer. By default the channel does not know.
   */
  default long getIdleMillis() {
    return Long.MAX_VALUE;
  }

  void requestHeartbeat();
}
