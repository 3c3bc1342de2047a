package io.faro.transport.auth;

/**
 * An authenticated identity.
 *
 * @param applicationId 0 unless {@code role} is {@link Role#APPLICATION}
 */
public record Principal(Role role, long applicationId) {
  public static Principal of(Role role) {
    return new Principal(role, 0);
  }

  public static Principal ofApplication(long applicationId) {
    return new Principal(Role.APPLICATION, applicationId);
  }

  /** Returns whether this principal may access the data of application {@code targetId}. */
  public boolean canAccess(long targetId) {
    return role == Role.CLUSTER || (role == Role.APPLICATION && applicationId == targetId);
  }
}
