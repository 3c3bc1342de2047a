package io.faro.coordinator.raft;

import com.google.protobuf.MessageLite;
import io.faro.coordinator.proto.PeerState;
import io.faro.coordinator.proto.PeerStateRequest;
import io.faro.core.Address;
import io.faro.core.FeatureLevel;
import io.faro.core.runtime.Platform;
import io.faro.transport.proto.ErrorCode;
import io.faro.transport.rpc.ConnectionPool;
import io.faro.transport.rpc.Method;
import io.faro.transport.rpc.RpcException;
import java.time.Duration;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Polls the other coordinators. One loop calls {@link #poll}; any thread reads the results. */
final class PeerMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(PeerMonitor.class);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);

  private final Platform platform;
  private final ConnectionPool pool;
  private final String ownAddress;
  private final Supplier<FeatureLevel> featureLevel;
  private final Map<String, PeerObservation> observationsByAddress = new ConcurrentHashMap<>();
  private final Set<String> addressesInFlight = ConcurrentHashMap.newKeySet();

  PeerMonitor(
      Platform platform,
      ConnectionPool pool,
      String ownAddress,
      Supplier<FeatureLevel> featureLevel) {
    this.featureLevel = featureLevel;
    this.platform = platform;
    this.pool = pool;
    this.ownAddress = ownAddress;
  }

  /** Polls each of {@code addresses} that has no poll in flight, and forgets all others. */
  void poll(Set<String> addresses) {
    observationsByAddress.keySet().retainAll(addresses);
    for (String address : addresses) {
      if (!address.equals(ownAddress) && addressesInFlight.add(address)) {
        PeerObservation observation =
            observationsByAddress.computeIfAbsent(address, key -> new PeerObservation());
        sendRequest(
                address,
                PeerMethods.GET_PEER_STATE,
                PeerStateRequest.newBuilder().setRequesterAddress(ownAddress).build())
            .whenComplete(
                (response, failure) -> {
                  boolean wasReachable = observation.findCurrentResponse().isPresent();
                  if (failure != null) {
                    observation.recordFailure(
                        RpcException.from(failure).getError().getMessage(), platform.getNanoTime());
                  } else if (!response.getAddress().equals(address)) {
                    observation.recordFailure(
                        "its advertised-address is " + response.getAddress(),
                        platform.getNanoTime());
                  } else if (featureLevel.get().excludesVersion(response.getVersion())) {
                    observation.recordRefusal(
                        response,
                        "it runs version %s, and %s"
                            .formatted(
                                response.getVersion(), describeRequirement(featureLevel.get())),
                        platform.getNanoTime());
                  } else {
                    observation.recordResponse(response, platform.getNanoTime());
                  }
                  if (wasReachable != observation.findCurrentResponse().isPresent()) {
                    LOG.info(
                        "Coordinator {} is {}",
                        address,
                        wasReachable ? "unreachable: " + observation.getFailure() : "reachable");
                  }
                  addressesInFlight.remove(address);
                });
      }
    }
  }

  PeerObservation getObservation(String address) {
    return observationsByAddress.getOrDefault(address, new PeerObservation());
  }

  /** Returns the answer of the leader of {@code groupId} with the highest term, if one answers. */
  Optional<PeerState> findLeader(String groupId) {
    return observationsByAddress.values().stream()
        .flatMap(observation -> observation.findCurrentResponse().stream())
        .filter(response -> isLeader(response, groupId))
        .max(Comparator.comparingLong(response -> response.getPosition().getCurrentTerm()));
  }

  /** Returns the address of a leader of {@code groupId} that no feature level admits. */
  Optional<String> findUnsupportedLeader(String groupId) {
    return observationsByAddress.values().stream()
        .flatMap(observation -> observation.findRefusedResponse().stream())
        .filter(
            response ->
                isLeader(response, groupId)
                    && FeatureLevel.V0_2_1.excludesVersion(response.getVersion()))
        .map(PeerState::getAddress)
        .findAny();
  }

  static String describeRequirement(FeatureLevel level) {
    return "the cluster's feature level %d requires version %s or later"
        .formatted(level.getNumber(), level.getVersion());
  }

  /** Fails without a request if the last poll has shown an unsupported version. */
  <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> call(
      String address, Method<Q, R> method, Q request) {
    PeerObservation observation = getObservation(address);
    return observation.findRefusedResponse().isPresent()
        ? CompletableFuture.failedFuture(
            new RpcException(ErrorCode.ERROR_CODE_UNAVAILABLE, observation.getFailure()))
        : sendRequest(address, method, request);
  }

  private static boolean isLeader(PeerState response, String groupId) {
    return response.getGroupId().equals(groupId) && response.getVoterAddressesCount() > 0;
  }

  private <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> sendRequest(
      String address, Method<Q, R> method, Q request) {
    return pool.getConnection(Address.parse(address))
        .thenCompose(connection -> connection.call(method, request, CALL_TIMEOUT));
  }
}
