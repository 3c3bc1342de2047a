package io.faro.client.internal.connection;

import io.faro.core.Address;
import io.faro.core.runtime.EventLoop;
import io.faro.core.runtime.Platform;
import io.faro.transport.net.ByteStream;
import io.faro.transport.net.Network;
import io.faro.transport.net.StreamHandler;
import io.faro.transport.rpc.RpcConnection;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/**
 * The network of one client. When it cannot create a socket, as at the limit of open files, it
 * closes the idle server connections of all applications, at most once in each ping interval. The
 * methods of {@link Network} are thread-safe; the others are confined to the client's loop.
 */
public final class ReclaimingNetwork implements Network {
  private final Platform platform;
  private final Network network;
  private final EventLoop loop;
  private final Set<ServerLink> connectedLinks = new LinkedHashSet<>();
  private long socketFailureNanos;
  private long sweepNanos;
  private long reclaimNanos;

  ReclaimingNetwork(Platform platform, Network network, EventLoop loop, long originNanos) {
    this.platform = platform;
    this.network = network;
    this.loop = loop;
    this.socketFailureNanos = originNanos;
    this.sweepNanos = originNanos;
    this.reclaimNanos = originNanos;
  }

  @Override
  public void connect(Address address, Function<ByteStream, StreamHandler> handlerFactory) {
    network.connect(
        address,
        stream -> {
          if (!stream.hasSocket()) {
            // This task precedes the one in which the caller handles the failure.
            loop.execute(this::onSocketFailure);
          }
          return handlerFactory.apply(stream);
        });
  }

  @Override
  public Listener listen(Address address, Function<ByteStream, StreamHandler> handlerFactory)
      throws IOException {
    return network.listen(address, handlerFactory);
  }

  @Override
  public ByteBufAllocator getAllocator() {
    return network.getAllocator();
  }

  @Override
  public void close() {
    network.close();
  }

  void addConnectedLink(ServerLink link) {
    connectedLinks.add(link);
  }

  void removeConnectedLink(ServerLink link) {
    connectedLinks.remove(link);
  }

  /** Returns whether a sweep has just closed connections, whose descriptors will soon be free. */
  boolean isReclaiming() {
    return isRecent(reclaimNanos, ServerLink.CONNECT_WAIT);
  }

  boolean hasRecentSocketFailure() {
    return isRecent(socketFailureNanos, RpcConnection.SILENCE_TIMEOUT);
  }

  private void onSocketFailure() {
    socketFailureNanos = platform.getNanoTime();
    if (isRecent(sweepNanos, ServerLink.PING_INTERVAL)) {
      return;
    }
    List<ServerLink> idleLinks = connectedLinks.stream().filter(ServerLink::isIdle).toList();
    idleLinks.forEach(ServerLink::reclaimConnection);
    sweepNanos = platform.getNanoTime();
    if (!idleLinks.isEmpty()) {
      reclaimNanos = sweepNanos;
    }
  }

  private boolean isRecent(long eventNanos, Duration maxAge) {
    return platform.getNanoTime() - eventNanos < maxAge.toNanos();
  }
}
