package io.faro.server.request;

import io.faro.transport.proto.ErrorCode;
import io.faro.transport.proto.PhaseNotice;
import io.faro.transport.proto.ServerPhase;
import io.faro.transport.rpc.RpcException;

/** The phase that request handlers see. Only the control loop changes it. */
public final class PhaseState {
  private volatile ServerPhase phase = ServerPhase.SERVER_PHASE_RECOVERING;
  private volatile long startMapVersion;

  public void setStartMapVersion(long version) {
    startMapVersion = version;
  }

  public ServerPhase get() {
    return phase;
  }

  /** Sets the phase, and returns whether it changed. */
  public boolean set(ServerPhase newPhase) {
    boolean changed = phase != newPhase;
    phase = newPhase;
    return changed;
  }

  public PhaseNotice toNotice() {
    return PhaseNotice.newBuilder().setPhase(phase).setStartMapVersion(startMapVersion).build();
  }

  public boolean acceptsPushes() {
    return phase == ServerPhase.SERVER_PHASE_SERVING;
  }

  /** Throws unless the server can say which blocks it holds. */
  public void checkReadable() {
    if (phase == ServerPhase.SERVER_PHASE_RECOVERING) {
      throw newRejection();
    }
  }

  /** Returns the error of a push that the phase does not accept. */
  public RpcException newRejection() {
    return phase == ServerPhase.SERVER_PHASE_RECOVERING
        ? new RpcException(ErrorCode.ERROR_CODE_RECOVERING, "the server has not registered yet")
        : new RpcException(ErrorCode.ERROR_CODE_SPLIT, "the server takes no writes");
  }
}
