package io.faro.server.membership;

import io.faro.core.Address;
import io.faro.core.placement.ClusterMap;
import io.faro.core.placement.Member;
import io.faro.core.runtime.EventLoop;
import io.faro.core.runtime.Futures;
import io.faro.transport.Methods;
import io.faro.transport.ProtoConversions;
import io.faro.transport.proto.ClusterMapRequest;
import io.faro.transport.rpc.ConnectionPool;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds out whether the cluster still has this process as its member. While no leader answers, it
 * asks some peers for their cluster map. Without any answer the server keeps taking writes, because
 * jobs must not depend on the coordinators. Confined to the control loop.
 */
public final class MembershipCheck {
  private static final Logger LOG = LoggerFactory.getLogger(MembershipCheck.class);
  private static final int MAX_PEER_COUNT = 8;
  private static final Duration PEER_TIMEOUT = Duration.ofSeconds(2);

  /** The ticks without a leader's answer from which a running server asks its peers. */
  private static final int SILENT_TICK_COUNT = 3;

  /**
   * The ticks that a new process waits for a leader, unless a peer has a map from one. They outlast
   * one paused coordinator.
   */
  private static final int START_TICK_COUNT = 3;

  /** What is known of this process's membership. */
  public enum State {
    /** It has just started, and may have been removed while it was down. It takes no writes. */
    UNCONFIRMED,
    MEMBER,
    /** It reaches neither a leader nor half of its peers. Writers avoid it if they can. */
    ISOLATED,
    /** It was removed or replaced. It takes no writes, and copies its blocks to the members. */
    EXCLUDED
  }

  /** Called on the control loop. */
  public interface Listener {
    void onStateChanged(State state);

    /** A peer has the newer {@code map}, so this server is cut off from a working leader. */
    void onNewerMap(ClusterMap map, boolean excluded);
  }

  /**
   * A peer's answer.
   *
   * @param map empty if the peer has no newer one
   * @param confirmed whether a leader has answered the peer's process
   */
  private record PeerAnswer(ClusterMap map, boolean confirmed) {}

  private final EventLoop loop;
  private final ConnectionPool connections;
  private final ConfirmedMap confirmedMap;
  private final Address address;
  private final Listener listener;
  private int serverId;
  private State state = State.UNCONFIRMED;
  private ClusterMap newestMap;
  private long confirmationCount;
  private long silentTickCount;
  private boolean asking;
  private boolean refused;

  /** Creates the check of a process whose {@code serverId} is 0 if its directories are new. */
  public MembershipCheck(
      EventLoop loop,
      ConnectionPool connections,
      ConfirmedMap confirmedMap,
      int serverId,
      Address address,
      Listener listener) {
    this.loop = loop;
    this.connections = connections;
    this.confirmedMap = confirmedMap;
    this.serverId = serverId;
    this.address = address;
    this.listener = listener;
    this.newestMap = confirmedMap.get();
  }

  /** A leader has accepted this process's registration as {@code registeredId}. */
  public void recordRegistration(int registeredId) {
    serverId = registeredId;
    confirmationCount++;
    silentTickCount = 0;
    setState(State.MEMBER);
  }

  /** A leader has answered a heartbeat, which brought the server's map up to {@code map}. */
  public void recordHeartbeat(ClusterMap map) {
    confirmedMap.update(serverId, map);
    newestMap = map;
    recordRegistration(serverId);
  }

  /** A leader has refused this process for good. */
  public void recordRefusal() {
    refused = true;
    confirmationCount++;
    setState(State.EXCLUDED);
  }

  /** Call it once a heartbeat interval. */
  public void tick() {
    silentTickCount++;
    if (serverId != 0
        && !asking
        && !refused
        && (state == State.UNCONFIRMED || silentTickCount >= SILENT_TICK_COUNT)) {
      askPeers();
    }
  }

  private void askPeers() {
    asking = true;
    long startCount = confirmationCount;
    ClusterMapRequest request =
        ClusterMapRequest.newBuilder().setKnownVersion(newestMap.getVersion()).build();
    List<CompletableFuture<@Nullable PeerAnswer>> answers =
        selectPeers(newestMap).stream().map(peer -> requestMap(peer, request)).toList();
    answers.forEach(
        answer ->
            answer.thenAcceptAsync(
                peerAnswer -> {
                  if (peerAnswer != null && startCount == confirmationCount) {
                    recordPeerMap(peerAnswer.map);
                  }
                },
                loop));
    Futures.allOf(answers)
        .thenRunAsync(
            () -> {
              asking = false;
              if (startCount == confirmationCount) {
                finishRound(answers);
              }
            },
            loop);
  }

  private void recordPeerMap(ClusterMap map) {
    if (map.getVersion() > newestMap.getVersion()) {
      newestMap = map;
      boolean excluded = isExcludedBy(map);
      if (excluded) {
        setState(State.EXCLUDED);
      }
      listener.onNewerMap(map, excluded);
    }
  }

  private void finishRound(List<CompletableFuture<@Nullable PeerAnswer>> answers) {
    List<PeerAnswer> received =
        answers.stream().map(CompletableFuture::join).filter(Objects::nonNull).toList();
    boolean isolated = 2 * received.size() < answers.size();
    boolean confirmedByPeer = !isolated && received.stream().anyMatch(PeerAnswer::confirmed);
    if (!isExcludedBy(newestMap)
        && (state != State.UNCONFIRMED || confirmedByPeer || silentTickCount >= START_TICK_COUNT)) {
      setState(isolated ? State.ISOLATED : State.MEMBER);
    }
  }

  /** The map may also list the previous address of this server, or lack it after a recovery. */
  private boolean isExcludedBy(ClusterMap map) {
    Member confirmed = confirmedMap.get().findMember(serverId);
    Member member = map.findMember(serverId);
    if (confirmed == null) {
      return false;
    }
    return member == null
        ? map.listsEveryHolderSince(confirmedMap.get().getVersion())
        : !member.address().equals(confirmed.address()) && !member.address().equals(address);
  }

  /** Spreads over the server ids, of which neighbours often share a rack. */
  private List<Member> selectPeers(ClusterMap map) {
    List<Member> peers =
        map.getMembers().stream()
            .filter(
                member -> member.serverId() != serverId && member.status() != Member.Status.DEAD)
            .toList();
    int count = Math.min(MAX_PEER_COUNT, peers.size());
    return IntStream.range(0, count)
        .mapToObj(index -> peers.get((serverId + index * peers.size() / count) % peers.size()))
        .toList();
  }

  /** Gives null if the peer does not answer. */
  private CompletableFuture<@Nullable PeerAnswer> requestMap(
      Member peer, ClusterMapRequest request) {
    CompletableFuture<@Nullable PeerAnswer> answer = new CompletableFuture<>();
    loop.schedule(PEER_TIMEOUT, () -> answer.complete(null));
    connections
        .getConnection(peer.address())
        .thenCompose(connection -> connection.call(Methods.GET_CLUSTER_MAP, request, PEER_TIMEOUT))
        .thenApply(
            response ->
                new PeerAnswer(
                    ProtoConversions.decodeClusterMap(response.getMemberList()),
                    response.getConfirmationAgeMillis() >= 0))
        .whenComplete((peerAnswer, failure) -> answer.complete(peerAnswer));
    return answer;
  }

  private void setState(State newState) {
    if (state != newState) {
      if (state != State.UNCONFIRMED || newState != State.MEMBER) {
        LOG.warn("Membership: {}", newState);
      }
      state = newState;
      listener.onStateChanged(state);
    }
  }
}
