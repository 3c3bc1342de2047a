package io.faro.transport.auth;

/** What the holder of a credential may do. The names are part of the wire format. */
public enum Role {
  /** A server or coordinator. */
  CLUSTER,
  /** An operator: runs administrative commands. */
  ADMIN,
  /** A monitoring system: reads metrics and status. */
  MONITOR,
  /** A driver: registers applications. */
  CLIENT,
  /** One application: writes, reads and deletes its own shuffles. */
  APPLICATION
}
