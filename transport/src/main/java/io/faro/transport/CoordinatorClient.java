package io.faro.transport;

import com.google.protobuf.MessageLite;
import io.faro.core.Address;
import io.faro.core.runtime.EventLoop;
import io.faro.core.runtime.Platform;
import io.faro.transport.proto.ErrorCode;
import io.faro.transport.rpc.ConnectionPool;
import io.faro.transport.rpc.Method;
import io.faro.transport.rpc.Notification;
import io.faro.transport.rpc.RpcClient;
import io.faro.transport.rpc.RpcException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Calls the leading coordinator. A call is retried, and so may be applied more than once, until its
 * timeout. Thread-safe; futures complete on the loop given to the constructor.
 */
public final class CoordinatorClient implements AutoCloseable {
  private static final int MAX_ADDRESSES = 16;
  private static final long MAX_BACKOFF_MILLIS = 500;

  private final Platform platform;
  private final EventLoop loop;
  private final ConnectionPool pool;
  private final List<Address> addresses;
  private final AtomicLong requestCount = new AtomicLong();
  private volatile Address leaderAddress;

  public CoordinatorClient(
      RpcClient client, EventLoop loop, List<Address> addresses, Notification.Listener listener) {
    if (addresses.isEmpty()) {
      throw new IllegalArgumentException("no coordinator address is configured");
    }
    this.platform = client.platform();
    this.loop = loop;
    this.pool = new ConnectionPool(client, loop, listener);
    this.addresses = new ArrayList<>(addresses);
    this.leaderAddress = addresses.get(0);
  }

  /**
   * Calls {@code method}. The future fails with the leader's {@link RpcException}, or with {@code
   * UNAVAILABLE} if no leader answered within {@code timeout}.
   */
  public <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> call(
      Method<Q, R> method, Q request, Duration timeout) {
    return new RetriedCall<>(method, request, timeout, Duration.ZERO).start();
  }

  /**
   * As {@link #call}, for a request that nobody waits for. It spreads each retry over {@code
   * maxBackoff}, because thousands of drivers that reconnect at once keep a new leader from serving
   * any of them (journal/scale.md).
   */
  public <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> callInBackground(
      Method<Q, R> method, Q request, Duration timeout, Duration maxBackoff) {
    return new RetriedCall<>(method, request, timeout, maxBackoff).start();
  }

  /** Returns the address that the next call tries first. */
  public Address getLeaderAddress() {
    return leaderAddress;
  }

  /** Returns the number of requests started, retries included. */
  public long getRequestCount() {
    return requestCount.get();
  }

  @Override
  public void close() {
    pool.close();
  }

  /**
   * Selects the coordinator to try after {@code failedAddress}, unless another call already did.
   */
  private void selectNextAddress(Address failedAddress, String leaderHint) {
    if (!leaderAddress.equals(failedAddress)) {
      return;
    }
    if (leaderHint.isEmpty()) {
      leaderAddress = addresses.get((addresses.indexOf(failedAddress) + 1) % addresses.size());
      return;
    }
    leaderAddress = Address.parse(leaderHint);
    if (!addresses.contains(leaderAddress) && addresses.size() < MAX_ADDRESSES) {
      addresses.add(leaderAddress);
    }
  }

  private static boolean isRetriable(ErrorCode code) {
    return code == ErrorCode.ERROR_CODE_NOT_LEADER
        || code == ErrorCode.ERROR_CODE_UNAVAILABLE
        || code == ErrorCode.ERROR_CODE_RECOVERING
        || code == ErrorCode.ERROR_CODE_CONNECTION_FAILED
        || code == ErrorCode.ERROR_CODE_TIMEOUT;
  }

  private final class RetriedCall<Q extends MessageLite, R extends MessageLite> {
    final Method<Q, R> method;
    final Q request;
    final Duration timeout;

    /** Zero unless it is a background call. */
    final Duration backgroundBackoff;

    final long deadlineNanos;
    final CompletableFuture<R> result = new CompletableFuture<>();
    int failureCount;

    RetriedCall(Method<Q, R> method, Q request, Duration timeout, Duration backgroundBackoff) {
      this.backgroundBackoff = backgroundBackoff;
      this.method = method;
      this.request = request;
      this.timeout = timeout;
      this.deadlineNanos = platform.getNanoTime() + timeout.toNanos();
    }

    CompletableFuture<R> start() {
      loop.execute(this::send);
      return result;
    }

    void send() {
      Address address = leaderAddress;
      requestCount.incrementAndGet();
      pool.getConnection(address)
          .thenCompose(connection -> connection.call(method, request, getRemainingTime()))
          .whenCompleteAsync(
              (response, failure) -> {
                if (failure == null) {
                  result.complete(response);
                } else {
                  onFailure(address, RpcException.from(failure));
                }
              },
              loop);
    }

    void onFailure(Address address, RpcException failure) {
      if (!isRetriable(failure.getCode())) {
        result.completeExceptionally(failure);
        return;
      }
      selectNextAddress(address, failure.getError().getLeaderAddress());
      if (getRemainingTime().isNegative()) {
        String message =
            "no coordinator of %s answered %s within %d ms; last error: %s"
                .formatted(addresses, method.name(), timeout.toMillis(), failure.getMessage());
        result.completeExceptionally(new RpcException(ErrorCode.ERROR_CODE_UNAVAILABLE, message));
      } else if (!result.isDone()) {
        loop.schedule(computeBackoff(failure), this::send);
      }
    }

    /** Returns no delay until each coordinator has been tried, then a growing, jittered one. */
    Duration computeBackoff(RpcException failure) {
      if (!backgroundBackoff.isZero() && failure.getError().getLeaderAddress().isEmpty()) {
        return Duration.ofNanos(platform.getRandom().nextLong(backgroundBackoff.toNanos()));
      }
      long limitMillis = Math.min(MAX_BACKOFF_MILLIS, 25L * (++failureCount - addresses.size()));
      return Duration.ofMillis(
          limitMillis <= 0 ? 0 : platform.getRandom().nextLong(limitMillis / 2, limitMillis));
    }

    Duration getRemainingTime() {
      return Duration.ofNanos(deadlineNanos - platform.getNanoTime());
    }
  }
}
