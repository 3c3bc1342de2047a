package io.faro.server.request;

import io.faro.transport.proto.ErrorCode;
import io.faro.transport.proto.PhaseNotice;
import io.faro.transport.proto.ServerPhase;
import io.faro.transport.proto.WriteRefusal;
import io.faro.transport.rpc.RpcException;
import java.util.List;

/** The phase that request handlers see. Only the control loop changes it. */
public final class PhaseState {
  private record State(ServerPhase phase, WriteRefusal refusal) {}

  private volatile State state =
      new State(ServerPhase.SERVER_PHASE_RECOVERING, WriteRefusal.WRITE_REFUSAL_NONE);
  private volatile boolean isolated;
  private volatile boolean registered;
  private volatile boolean successorListening;
  private volatile List<Integer> silentServerIds = List.of();

  public ServerPhase get() {
    return state.phase;
  }

  public WriteRefusal getWriteRefusal() {
    return state.refusal;
  }

  /** Sets the phase and its reason, and returns whether either changed. */
  public boolean set(ServerPhase phase, WriteRefusal refusal) {
    State newState = new State(phase, refusal);
    boolean changed = !state.equals(newState);
    state = newState;
    return changed;
  }

  /** Sets the servers that the coordinator reports as silent, and returns whether they changed. */
  public boolean setSilentServerIds(List<Integer> serverIds) {
    boolean changed = !silentServerIds.equals(serverIds);
    silentServerIds = serverIds;
    return changed;
  }

  /** Sets whether writers should avoid the server, and returns whether that changed. */
  public boolean setIsolated(boolean value) {
    boolean changed = isolated != value;
    isolated = value;
    return changed;
  }

  /** Records that a leader knows this process. */
  public void setRegistered() {
    registered = true;
  }

  public void setSuccessorListening() {
    successorListening = true;
  }

  public PhaseNotice toNotice() {
    State current = state;
    return PhaseNotice.newBuilder()
        .setPhase(current.phase)
        .setWriteRefusal(current.refusal)
        .setIsolated(isolated)
        .setSuccessorListening(successorListening)
        .setUnregistered(!registered)
        .addAllSilentServerIds(silentServerIds)
        .build();
  }

  public boolean acceptsPushes() {
    return state.phase == ServerPhase.SERVER_PHASE_SERVING;
  }

  /** Throws unless the server can say which blocks it holds. */
  public void checkReadable() {
    if (state.phase == ServerPhase.SERVER_PHASE_RECOVERING) {
      throw newRejection();
    }
  }

  /** Returns the error of a push that the phase does not accept. */
  public RpcException newRejection() {
    State current = state;
    return current.phase == ServerPhase.SERVER_PHASE_RECOVERING
        ? new RpcException(ErrorCode.ERROR_CODE_RECOVERING, "the server has not registered yet")
        : new RpcException(
            ErrorCode.ERROR_CODE_SPLIT,
            "the server takes no writes: " + describeRefusal(current.refusal));
  }

  private static String describeRefusal(WriteRefusal refusal) {
    return switch (refusal) {
      case WRITE_REFUSAL_DISKS_FULL -> "disks full";
      case WRITE_REFUSAL_DISKS_FAILED -> "no disk is writable";
      case WRITE_REFUSAL_DECOMMISSIONING -> "decommissioning";
      default -> "draining";
    };
  }
}
