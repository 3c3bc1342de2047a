package io.faro.client.internal.write;

import io.faro.client.WaitCause;
import io.faro.client.internal.connection.ClientContext;
import io.faro.client.internal.connection.ServerLink;
import java.time.Duration;

/** What has delayed one slice most, and at which server. It affects only statistics and reports. */
final class SliceWait {
  private WaitCause cause = WaitCause.PUSH;
  private int serverId;
  private long redirectStartNanos;

  WaitCause getCause() {
    return cause;
  }

  int getServerId() {
    return serverId;
  }

  /** Without another cause, the slice has waited for the server that answers last. */
  void recordAcknowledgement(ServerLink link) {
    serverId = cause == WaitCause.PUSH ? link.getServerId() : serverId;
  }

  void recordCredit(ServerLink link) {
    if (cause == WaitCause.PUSH) {
      cause = WaitCause.FLOW_CONTROL;
      serverId = link.getServerId();
    }
  }

  /**
   * Records that a server has failed or is hedged, since {@code sinceNanos} on the active clock.
   */
  void recordRedirect(ClientContext context, ServerLink link, long sinceNanos) {
    if (cause != WaitCause.WRITE_REDIRECT) {
      cause = WaitCause.WRITE_REDIRECT;
      serverId = link.getServerId();
      redirectStartNanos = context.getNanos() - context.clock().getNanosSince(sinceNanos);
    }
  }

  void reportSaved(ClientContext context) {
    if (cause == WaitCause.WRITE_REDIRECT) {
      long redirectNanos = context.getNanos() - redirectStartNanos;
      context.metrics().recordWriteRedirect(redirectNanos);
      context.listener().onWriteRedirected(Duration.ofNanos(redirectNanos));
    }
  }
}
