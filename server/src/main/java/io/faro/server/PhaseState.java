package io.faro.server;

import io.faro.transport.proto.ErrorCode;
import io.faro.transport.proto.PhaseNotice;
import io.faro.transport.proto.ServerPhase;
import io.faro.transport.rpc.RpcException;

/** The phase that request handlers see. Only the control loop changes it. */
final class PhaseState {
  private volatile ServerPhase phase = ServerPhase.SERVER_PHASE_RECOVERING;
  private volatile long startMapVersion;

  void setStartMapVersion(long version) {
    startMapVersion = version;
  }

  ServerPhase get() {
    return phase;
  }

  /** Sets the phase, and returns whether it changed. */
  boolean set(ServerPhase newPhase) {
    boolean changed = phase != newPhase;
    phase = newPhase;
    return changed;
  }

  PhaseNotice toNotice() {
    return PhaseNotice.newBuilder().setPhase(phase).setStartMapVersion(startMapVersion).build();
  }

  boolean acceptsPushes() {
    return phase == ServerPhase.SERVER_PHASE_SERVING;
  }

  /** Throws unless the server can say which blocks it holds. */
  void checkReadable() {
    if (phase == ServerPhase.SERVER_PHASE_RECOVERING) {
      throw newRejection();
    }
  }

  /** Returns the error of a push that the phase does not accept. */
  RpcException newRejection() {
    return phase == ServerPhase.SERVER_PHASE_RECOVERING
        ? new RpcException(ErrorCode.ERROR_CODE_RECOVERING, "the server has not registered yet")
        : new RpcException(ErrorCode.ERROR_CODE_SPLIT, "the server takes no writes");
  }
}
