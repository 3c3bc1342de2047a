package io.faro.server.repair;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.faro.core.Hashing;
import io.faro.core.placement.ClusterMap;
import io.faro.core.placement.GroupPlacement;
import io.faro.core.placement.Member;
import io.faro.core.runtime.EventLoop;
import io.faro.core.runtime.Futures;
import io.faro.storage.BlockStore;
import io.faro.storage.GroupKey;
import io.faro.storage.ObjectTier;
import io.faro.storage.ObjectTier.Exchange;
import io.faro.storage.RepairTable;
import io.faro.storage.StoredGroup;
import io.faro.transport.ProtoConversions;
import io.faro.transport.proto.ErrorCode;
import io.faro.transport.proto.ShareObjectsRequest;
import io.faro.transport.proto.ShareObjectsResponse;
import io.faro.transport.rpc.RpcException;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Passes references to objects between the holders of a group. Confined to the repair loop, except
 * for {@link #exchangeReferences} and {@link #answerRequest}.
 */
final class ObjectSharing implements ObjectTier.Peers {
  /** About 200 KB. */
  private static final int MAX_MESSAGE_KEYS = 1000;

  private static final int MAX_BUSY_RETRIES = 1000;
  private static final int MAX_BUSY_DELAY_MILLIS = 400;

  private final ObjectTier tier;
  private final RepairTable table;
  private final PeerClient peers;
  private final EventLoop loop;
  private final RandomGenerator random;
  private final int storeHash;
  private final ObjectHeirs heirs;
  private ClusterMap clusterMap = ClusterMap.EMPTY;
  private int serverId;

  ObjectSharing(
      BlockStore store, ObjectTier tier, PeerClient peers, EventLoop loop, RandomGenerator random) {
    this.tier = tier;
    this.table = store.getRepairTable();
    this.peers = peers;
    this.loop = loop;
    this.random = random;
    this.storeHash = Hashing.computeTextHash(tier.getUri());
    this.heirs = new ObjectHeirs(tier, this::sharesStore);
  }

  /** Returns whether {@code member} has this server's object store. Thread-safe. */
  boolean sharesStore(Member member) {
    return member.objectStoreHash() == storeHash;
  }

  void setClusterMap(ClusterMap map, int ownServerId) {
    clusterMap = map;
    serverId = ownServerId;
    heirs.update(map, ownServerId);
  }

  /** A peer that fails counts as not uploading, because a duplicate upload is harmless. */
  @Override
  public CompletableFuture<Exchange> exchangeReferences(StoredGroup group) {
    return completedFuture(group).thenComposeAsync(this::exchangeWithHolders, loop);
  }

  CompletableFuture<ShareObjectsResponse> answerRequest(ShareObjectsRequest request) {
    if (!request.getStoreUri().equals(tier.getUri())) {
      throw newRefusal(request, tier.getUri());
    }
    GroupKey group =
        new GroupKey(
            request.getApplicationId(), ProtoConversions.fromProto(request.getPlacement()));
    return tier.addReferences(request.getKeysList())
        .handle(
            (ignored, failure) -> {
              table.addPeers(group, List.of(request.getSenderId()));
              return ShareObjectsResponse.newBuilder()
                  .setRecorded(failure == null)
                  .setUploading(tier.isUploading(group))
                  .setMayLackOwnKeys(tier.mayLackOwnKeys())
                  .addAllKeys(listNewestKeys(group))
                  .build();
            });
  }

  static RpcException newRefusal(ShareObjectsRequest request, String ownUri) {
    return new RpcException(
        ErrorCode.ERROR_CODE_FAILED_PRECONDITION,
        "the sender's object store is %s, but the receiver's is %s"
            .formatted(request.getStoreUri(), ownUri));
  }

  List<String> listKeys(StoredGroup group) {
    return tier.listKeys(group.getKey());
  }

  /** Completes when {@code peer} has recorded all {@code keys} of {@code group}. */
  CompletableFuture<Void> giveReferences(Member peer, StoredGroup group, List<String> keys) {
    return Futures.runInSequence(
        IntStream.iterate(0, start -> start < keys.size(), start -> start + MAX_MESSAGE_KEYS)
            .mapToObj(start -> keys.subList(start, Math.min(keys.size(), start + MAX_MESSAGE_KEYS)))
            .iterator(),
        part ->
            peers
                .shareObjects(peer, newRequest(group, part))
                .thenAccept(
                    response -> {
                      if (!response.getRecorded()) {
                        throw new IllegalStateException(
                            peer.describe() + " cannot record references to objects");
                      }
                    }),
        loop);
  }

  /**
   * Uploads the local blocks of {@code group}. It never fails: what an unavailable object store
   * leaves on the disks is then copied to the peers.
   */
  CompletableFuture<Void> uploadGroup(GroupKey group) {
    CompletableFuture<Void> finished = new CompletableFuture<>();
    uploadNextObject(group, 0, finished);
    return finished;
  }

  private void uploadNextObject(GroupKey group, int busyCount, CompletableFuture<Void> finished) {
    tier.uploadNextObject(group)
        .whenCompleteAsync(
            (result, failure) -> {
              if (result == ObjectTier.UploadResult.ADVANCED) {
                uploadNextObject(group, 0, finished);
              } else if (result == ObjectTier.UploadResult.BUSY && busyCount < MAX_BUSY_RETRIES) {
                loop.schedule(
                    Duration.ofMillis(random.nextInt(1, MAX_BUSY_DELAY_MILLIS)),
                    () -> uploadNextObject(group, busyCount + 1, finished));
              } else {
                finished.complete(null);
              }
            },
            loop);
  }

  private CompletableFuture<Exchange> exchangeWithHolders(StoredGroup group) {
    ShareObjectsRequest request = newRequest(group, listNewestKeys(group.getKey()));
    List<CompletableFuture<Exchange>> answers =
        listHolders(group).stream().map(peer -> exchangeWithPeer(peer, request)).toList();
    return Futures.allOf(answers)
        .thenApply(
            ignored ->
                new Exchange(
                    answers.stream().anyMatch(answer -> answer.join().busy()),
                    answers.stream()
                        .flatMap(answer -> answer.join().uncertainIds().stream())
                        .toList()));
  }

  private CompletableFuture<Exchange> exchangeWithPeer(Member peer, ShareObjectsRequest request) {
    List<Integer> peerIds = List.of(peer.serverId());
    return peers
        .shareObjects(peer, request)
        .thenCompose(
            response ->
                tier.addReferences(response.getKeysList())
                    .thenApply(
                        ignored ->
                            new Exchange(
                                response.getUploading(),
                                response.getMayLackOwnKeys() ? peerIds : List.of())))
        .exceptionally(failure -> new Exchange(false, peerIds));
  }

  private List<Member> listHolders(StoredGroup group) {
    Set<Integer> peerIds = new LinkedHashSet<>(group.peerIds());
    if (peerIds.remove(RepairTable.UNKNOWN_PEER_ID)) {
      RepairPolicy.listCandidates(group.getKey(), clusterMap).stream()
          .limit(GroupPlacement.PRIMARY_CANDIDATE_COUNT)
          .forEach(member -> peerIds.add(member.serverId()));
    }
    peerIds.remove(serverId);
    return peerIds.stream()
        .map(clusterMap::findMember)
        .filter(Objects::nonNull)
        .filter(member -> !RepairPolicy.isDead(member) && sharesStore(member))
        .toList();
  }

  private List<String> listNewestKeys(GroupKey group) {
    List<String> keys = tier.listKeys(group);
    return keys.subList(Math.max(0, keys.size() - MAX_MESSAGE_KEYS), keys.size());
  }

  private ShareObjectsRequest newRequest(StoredGroup group, List<String> keys) {
    return ShareObjectsRequest.newBuilder()
        .setApplicationId(group.applicationId())
        .setPlacement(ProtoConversions.toProto(group.placement()))
        .setStoreUri(tier.getUri())
        .addAllKeys(keys)
        .setSenderId(serverId)
        .build();
  }
}
