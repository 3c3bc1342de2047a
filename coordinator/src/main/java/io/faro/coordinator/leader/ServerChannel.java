package io.faro.coordinator.leader;

/** The connection on which a server sent a heartbeat. */
interface ServerChannel {
  boolean isOpen();

  void requestHeartbeat();
}
