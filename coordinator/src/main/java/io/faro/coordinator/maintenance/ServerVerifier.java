package io.faro.coordinator.maintenance;

import io.faro.coordinator.membership.Membership;
import io.faro.coordinator.proto.ServerRecord;
import io.faro.coordinator.state.LeaderClock;
import io.faro.core.Address;
import io.faro.core.runtime.EventLoop;
import io.faro.transport.proto.Empty;
import io.faro.transport.proto.ErrorCode;
import io.faro.transport.proto.HeartbeatRequest;
import io.faro.transport.proto.ServerPhase;
import io.faro.transport.proto.VerifyRequest;
import io.faro.transport.proto.WriteRefusal;
import io.faro.transport.rpc.RpcException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Checks that a server serves again, with a write and read probe of its disks. */
public final class ServerVerifier {

  private static final long RETRY_MILLIS = 200;

  /** A command that comes later than this needs a probe of its own. */
  private static final long PASS_VALIDITY_MILLIS = 10_000;

  /** Sends a verify request to the server at an address. */
  public interface Prober {
    CompletableFuture<Empty> probe(Address address, VerifyRequest request);
  }

  private final EventLoop loop;
  private final LeaderClock clock;
  private final Membership membership;
  private final Prober prober;
  private final Runnable resultListener;
  private final Map<Integer, Probe> probesByServerId = new HashMap<>();

  public ServerVerifier(
      EventLoop loop,
      LeaderClock clock,
      Membership membership,
      Prober prober,
      Runnable resultListener) {
    this.loop = loop;
    this.clock = clock;
    this.membership = membership;
    this.prober = prober;
    this.resultListener = resultListener;
  }

  /** Returns the result for the current incarnation, and starts its probe if needed. */
  public VerificationResult verify(ServerRecord server) {
    HeartbeatRequest heartbeat = membership.getActivity(server).getHeartbeat();
    if (!membership.isLive(server)
        || server.getDrained()
        || heartbeat.getPhase() == ServerPhase.SERVER_PHASE_RECOVERING) {
      return VerificationResult.ofPending("is not serving yet");
    }
    Probe probe = probesByServerId.get(Membership.getId(server));
    if (probe == null
        || probe.incarnation != server.getRegistration().getIncarnation()
        || clock.getMillis() >= probe.retryMillis) {
      probe = startProbe(server, probe);
    }
    // A restart can neither cause nor cure these two refusals.
    boolean writable =
        heartbeat.getPhase() == ServerPhase.SERVER_PHASE_SERVING
            || server.getDecommissionMapVersion() != 0
            || heartbeat.getLoad().getWriteRefusal() == WriteRefusal.WRITE_REFUSAL_DISKS_FULL;
    return probe.result.equals(VerificationResult.PASSED) && !writable
        ? VerificationResult.ofPending("takes no writes")
        : probe.result;
  }

  /** Makes the next {@link #verify} probe the server again. */
  void forget(int serverId) {
    probesByServerId.remove(serverId);
  }

  private Probe startProbe(ServerRecord server, @Nullable Probe previous) {
    Probe probe = new Probe(server.getRegistration().getIncarnation());
    if (previous != null
        && previous.incarnation == probe.incarnation
        && !previous.result.equals(VerificationResult.PASSED)) {
      probe.result = previous.result;
    }
    probesByServerId.put(Membership.getId(server), probe);
    VerifyRequest request = VerifyRequest.newBuilder().setIncarnation(probe.incarnation).build();
    prober
        .probe(Membership.getAddress(server), request)
        .whenCompleteAsync(
            (response, failure) -> {
              probe.result =
                  failure == null
                      ? VerificationResult.PASSED
                      : toResult(RpcException.from(failure));
              probe.retryMillis =
                  clock.getMillis() + (failure == null ? PASS_VALIDITY_MILLIS : RETRY_MILLIS);
              resultListener.run();
            },
            loop);
    return probe;
  }

  private static VerificationResult toResult(RpcException failure) {
    return failure.getCode() == ErrorCode.ERROR_CODE_CONNECTION_FAILED
            || failure.getCode() == ErrorCode.ERROR_CODE_RECOVERING
        ? VerificationResult.ofPending("cannot be probed: " + failure.getMessage())
        : VerificationResult.ofFailure("failed its probe: " + failure.getMessage());
  }

  private static final class Probe {
    final long incarnation;
    VerificationResult result = VerificationResult.ofPending("is being probed");
    long retryMillis = Long.MAX_VALUE;

    Probe(long incarnation) {
      this.incarnation = incarnation;
    }
  }
}
