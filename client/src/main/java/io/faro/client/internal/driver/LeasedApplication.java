package io.faro.client.internal.driver;

import com.google.protobuf.ByteString;
import io.faro.client.Application;
import io.faro.client.ApplicationInfo;
import io.faro.client.FaroException;
import io.faro.client.ShuffleHandle;
import io.faro.client.ShuffleSpec;
import io.faro.client.internal.connection.ClientContext;
import io.faro.client.internal.connection.ClientMetrics;
import io.faro.core.Address;
import io.faro.core.Durability;
import io.faro.core.placement.ClusterMap;
import io.faro.core.runtime.EventLoop;
import io.faro.transport.CoordinatorClient;
import io.faro.transport.Methods;
import io.faro.transport.ProtoConversions;
import io.faro.transport.auth.Credential;
import io.faro.transport.proto.EndApplicationRequest;
import io.faro.transport.proto.ErrorCode;
import io.faro.transport.proto.RegisterApplicationRequest;
import io.faro.transport.proto.RegisterApplicationResponse;
import io.faro.transport.proto.RenewLeaseRequest;
import io.faro.transport.proto.RenewLeaseResponse;
import io.faro.transport.proto.ShuffleDeletion;
import io.faro.transport.rpc.Notification;
import io.faro.transport.rpc.RpcClient;
import io.faro.transport.rpc.RpcException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A registered application. Its lease renewals carry deletions to the coordinators and bring back
 * the cluster map. Fields that are not volatile are confined to the client's loop.
 */
public final class LeasedApplication implements Application {
  private static final Logger LOG = LoggerFactory.getLogger(LeasedApplication.class);
  private static final int MAX_DELETIONS_PER_RENEWAL = 10_000;
  private static final int MIN_RENEW_INTERVAL_MILLIS = 100;

  /** The client's state for the application. Called on the client's loop. */
  public interface Owner {
    void onClusterMap(ClusterMap clusterMap);

    void onEnded(FaroException reason);
  }

  private record ClusterView(
      ClusterMap clusterMap, ByteString memberList, ByteString serverLoads) {}

  private record Deletion(ShuffleDeletion message, CompletableFuture<Void> recorded) {}

  private final ClientContext context;
  private final Credential credential;
  private final CoordinatorClient coordinators;
  private final String clusterId;
  private final Owner owner;
  private final Deque<Deletion> deletions = new ArrayDeque<>();
  private final CompletableFuture<Void> ended = new CompletableFuture<>();
  private volatile ClusterView view =
      new ClusterView(ClusterMap.EMPTY, ByteString.EMPTY, ByteString.EMPTY);
  private volatile @Nullable FaroException stopReason;
  private EventLoop.@Nullable Timer renewalTimer;
  private Duration renewInterval = Duration.ZERO;
  private boolean renewing;
  private boolean ending;
  private long countedRequests;

  /** Starts the lease renewals. It must run on the client's loop. */
  public LeasedApplication(
      ClientContext context,
      List<Address> addresses,
      Credential credential,
      RegisterApplicationResponse registration,
      Owner owner) {
    this.context = context;
    this.credential = credential;
    this.coordinators = newCoordinatorClient(context, addresses, () -> credential);
    this.owner = owner;
    this.clusterId = registration.getClusterId();
    applyLease(registration.getLease());
    scheduleRenewal(renewInterval);
  }

  /**
   * Registers an application, and passes the response and the addresses, leader first, to {@code
   * factory} on the client's loop.
   */
  public static CompletableFuture<Application> register(
      ClientContext context,
      List<Address> addresses,
      Supplier<Credential> credential,
      ApplicationInfo info,
      BiFunction<RegisterApplicationResponse, List<Address>, Application> factory) {
    RandomGenerator random = context.platform().getRandom();
    RegisterApplicationRequest request =
        RegisterApplicationRequest.newBuilder()
            .setRequestId(new UUID(random.nextLong(), random.nextLong()).toString())
            .setName(info.name())
            .setUser(info.user())
            .setExternalId(info.externalId())
            .setDiskDurability(info.durability() == Durability.DISK)
            .build();
    CoordinatorClient coordinators = newCoordinatorClient(context, addresses, credential);
    CompletableFuture<Application> result = new CompletableFuture<>();
    coordinators
        .call(Methods.REGISTER_APPLICATION, request, context.settings().requestTimeout())
        .thenApplyAsync(
            response ->
                factory.apply(
                    response,
                    Stream.concat(Stream.of(coordinators.getLeaderAddress()), addresses.stream())
                        .distinct()
                        .toList()),
            context.loop())
        .whenComplete(
            (application, failure) -> {
              context
                  .metrics()
                  .add(ClientMetrics.Counter.COORDINATOR_REQUESTS, coordinators.getRequestCount());
              coordinators.close();
              if (failure == null) {
                result.complete(application);
              } else {
                result.completeExceptionally(
                    describeFailure("cannot register application '" + info.name() + "'", failure));
              }
            });
    return result;
  }

  @Override
  public long getApplicationId() {
    return credential.getPrincipal().applicationId();
  }

  @Override
  public ShuffleHandle registerShuffle(ShuffleSpec spec) {
    FaroException reason = stopReason;
    if (reason != null) {
      throw new IllegalStateException(
          "cannot register shuffle " + spec.shuffleId() + ": " + reason.getMessage(), reason);
    }
    ClusterView current = view;
    if (current.clusterMap().getMembers().isEmpty()) {
      throw new IllegalStateException(
          "cannot register shuffle " + spec.shuffleId() + ": no server has joined the cluster");
    }
    // The platform's source is cryptographic, and too slow for thousands of groups.
    RandomGenerator random = new SplittableRandom(context.platform().getRandom().nextLong());
    return ShuffleHandle.create(
        spec,
        GroupPlanner.planGroups(spec, current.clusterMap(), current.serverLoads(), random),
        credential,
        current.clusterMap().getVersion(),
        current.memberList());
  }

  @Override
  public CompletableFuture<Void> deleteShuffle(int shuffleId, long belowAttemptId) {
    if (shuffleId < 0 || belowAttemptId < 0) {
      throw new IllegalArgumentException(
          "shuffleId and belowAttemptId must not be negative, got %d and %d"
              .formatted(shuffleId, belowAttemptId));
    }
    Deletion deletion =
        new Deletion(
            ShuffleDeletion.newBuilder()
                .setApplicationId(getApplicationId())
                .setShuffleId(shuffleId)
                .setBelowAttemptId(belowAttemptId)
                .build(),
            new CompletableFuture<>());
    if (!rejectIfStopped(deletion)) {
      context
          .loop()
          .execute(
              () -> {
                if (!rejectIfStopped(deletion)) {
                  deletions.add(deletion);
                  renewLease();
                }
              });
    }
    return deletion.recorded();
  }

  @Override
  public CompletableFuture<Void> end() {
    context
        .loop()
        .execute(
            () -> {
              if (stopReason == null) {
                ending = true;
                stopRenewing(new FaroException("application " + getApplicationId() + " has ended"));
                EndApplicationRequest request =
                    EndApplicationRequest.newBuilder()
                        .setClusterId(clusterId)
                        .setApplicationId(getApplicationId())
                        .build();
                runOnCompletion(
                    coordinators.call(
                        Methods.END_APPLICATION, request, context.settings().requestTimeout()),
                    (response, failure) ->
                        completePendingFutures(
                            failure == null || hasEnded(failure)
                                ? null
                                : describeFailure(
                                    "cannot end application " + getApplicationId(), failure)));
              }
            });
    return ended;
  }

  /** Stops renewing, so that the lease expires. It must run on the client's loop. */
  public void abandon(FaroException reason) {
    if (stopReason == null) {
      stopRenewing(reason);
    }
    if (!ending) {
      completePendingFutures(reason);
    }
  }

  private static CoordinatorClient newCoordinatorClient(
      ClientContext context, List<Address> addresses, Supplier<Credential> credential) {
    RpcClient rpcClient = new RpcClient(context.platform(), context.network(), credential);
    return new CoordinatorClient(rpcClient, context.loop(), addresses, Notification.Listener.NONE);
  }

  private static FaroException describeFailure(String action, Throwable failure) {
    RpcException cause = RpcException.from(failure);
    return new FaroException(action + ": " + cause.getMessage(), cause);
  }

  private static boolean hasEnded(Throwable failure) {
    return RpcException.from(failure).getCode() == ErrorCode.ERROR_CODE_APPLICATION_ENDED;
  }

  private boolean rejectIfStopped(Deletion deletion) {
    FaroException reason = stopReason;
    if (reason != null) {
      deletion.recorded().completeExceptionally(reason);
    }
    return reason != null;
  }

  private void renewLease() {
    if (renewing || stopReason != null) {
      return;
    }
    renewing = true;
    RenewLeaseRequest request =
        RenewLeaseRequest.newBuilder()
            .setClusterId(clusterId)
            .setApplicationId(getApplicationId())
            .setKnownMapVersion(view.clusterMap().getVersion())
            .setAcceptsMapDelta(true)
            .addAllDeletions(
                deletions.stream().limit(MAX_DELETIONS_PER_RENEWAL).map(Deletion::message).toList())
            .build();
    runOnCompletion(
        coordinators.callInBackground(
            Methods.RENEW_LEASE, request, context.settings().requestTimeout(), renewInterval),
        (lease, failure) -> {
          renewing = false;
          if (stopReason != null) {
            return;
          }
          if (failure == null) {
            applyLease(lease);
            for (int count = 0; count < request.getDeletionsCount(); count++) {
              deletions.remove().recorded().complete(null);
            }
            scheduleRenewal(deletions.isEmpty() ? renewInterval : Duration.ZERO);
          } else if (hasEnded(failure)) {
            stopRenewing(
                describeFailure(
                    "application " + getApplicationId() + " was ended by the cluster", failure));
            completePendingFutures(null);
          } else {
            LOG.warn(
                "Cannot renew the lease of application {}; its shuffles keep running: {}",
                getApplicationId(),
                RpcException.from(failure).getMessage());
            scheduleRenewal(renewInterval);
          }
        });
  }

  private <R> void runOnCompletion(
      CompletableFuture<R> call, BiConsumer<R, @Nullable Throwable> callback) {
    context.runOnCompletion(
        call,
        (response, failure) -> {
          long requestCount = coordinators.getRequestCount();
          context
              .metrics()
              .add(ClientMetrics.Counter.COORDINATOR_REQUESTS, requestCount - countedRequests);
          countedRequests = requestCount;
          callback.accept(response, failure);
        });
  }

  private void applyLease(RenewLeaseResponse lease) {
    renewInterval =
        Duration.ofMillis(Math.max(MIN_RENEW_INTERVAL_MILLIS, lease.getRenewIntervalMillis()));
    ClusterMap clusterMap =
        ProtoConversions.applyMapUpdate(view.clusterMap(), lease.getMemberList());
    if (clusterMap.getVersion() > view.clusterMap().getVersion()) {
      view =
          new ClusterView(
              clusterMap, ProtoConversions.encodeClusterMap(clusterMap), lease.getServerLoads());
      owner.onClusterMap(clusterMap);
    } else {
      view = new ClusterView(view.clusterMap(), view.memberList(), lease.getServerLoads());
    }
  }

  private void scheduleRenewal(Duration delay) {
    cancelRenewal();
    renewalTimer = context.loop().schedule(delay, this::renewLease);
  }

  private void cancelRenewal() {
    if (renewalTimer != null) {
      renewalTimer.cancel();
    }
  }

  private void stopRenewing(FaroException reason) {
    stopReason = reason;
    cancelRenewal();
    owner.onEnded(reason);
  }

  /** Completes the pending futures. The end of the application includes its pending deletions. */
  private void completePendingFutures(@Nullable FaroException failure) {
    coordinators.close();
    List<CompletableFuture<Void>> futures =
        Stream.concat(deletions.stream().map(Deletion::recorded), Stream.of(ended)).toList();
    deletions.clear();
    for (CompletableFuture<Void> future : futures) {
      if (failure == null) {
        future.complete(null);
      } else {
        future.completeExceptionally(failure);
      }
    }
  }
}
