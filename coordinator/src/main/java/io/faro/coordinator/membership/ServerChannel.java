package io.faro.coordinator.membership;

/** The connection on which a server sent a heartbeat. */
public interface ServerChannel {
  boolean isOpen();

  void requestHeartbeat();
}
