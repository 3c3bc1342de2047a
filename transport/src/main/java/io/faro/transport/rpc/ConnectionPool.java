package io.faro.transport.rpc;

import io.faro.core.Address;
import io.faro.core.runtime.EventLoop;
import io.faro.transport.proto.ErrorCode;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Keeps at most one connection to each address, and closes idle ones. Thread-safe. */
public final class ConnectionPool implements AutoCloseable {
  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(1);

  private final RpcClient client;
  private final Notification.Listener listener;
  private final Map<Address, CompletableFuture<RpcConnection>> connections = new LinkedHashMap<>();
  private final EventLoop.Timer idleTimer;
  private int referenceCount = 1;

  /** Creates a pool whose idle timer runs on {@code loop}. */
  public ConnectionPool(RpcClient client, EventLoop loop, Notification.Listener listener) {
    this.client = client;
    this.listener = listener;
    this.idleTimer = loop.scheduleRepeating(IDLE_TIMEOUT, () -> closeIdleConnections(IDLE_TIMEOUT));
  }

  /** Returns the open or opening connection to {@code address}, or starts one. */
  public CompletableFuture<RpcConnection> getConnection(Address address) {
    return getConnection(address, client);
  }

  /**
   * Returns the open or opening connection to {@code address}, or starts one with {@code opener}.
   */
  public synchronized CompletableFuture<RpcConnection> getConnection(
      Address address, RpcClient opener) {
    if (referenceCount == 0) {
      return CompletableFuture.failedFuture(
          new RpcException(ErrorCode.ERROR_CODE_FAILED_PRECONDITION, "the client is closed"));
    }
    CompletableFuture<RpcConnection> connection = connections.get(address);
    if (connection == null || hasEnded(connection)) {
      connection = opener.connect(address, listener);
      connections.put(address, connection);
    }
    return connection;
  }

  /** Makes the pool stay open until one more call of {@link #close}, unless it has closed. */
  public synchronized boolean tryRetain() {
    referenceCount += referenceCount > 0 ? 1 : 0;
    return referenceCount > 0;
  }

  @Override
  public void close() {
    synchronized (this) {
      if (referenceCount == 0 || --referenceCount > 0) {
        return;
      }
    }
    idleTimer.cancel();
    listConnections().forEach(connection -> connection.thenAccept(RpcConnection::close));
  }

  /** Closes the connections that have had no call in progress for {@code idleTime}. */
  public void closeIdleConnections(Duration idleTime) {
    listConnections().forEach(future -> future.thenAccept(c -> c.closeIfIdle(idleTime)));
  }

  private synchronized List<CompletableFuture<RpcConnection>> listConnections() {
    connections.values().removeIf(ConnectionPool::hasEnded);
    return List.copyOf(connections.values());
  }

  private static boolean hasEnded(CompletableFuture<RpcConnection> connection) {
    return connection.isDone()
        && (connection.isCompletedExceptionally() || !connection.join().isOpen());
  }
}
