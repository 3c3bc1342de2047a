package io.faro.client.internal.connection;

import io.faro.core.Address;
import io.faro.core.runtime.EventLoop;
import io.faro.transport.net.ByteStream;
import io.faro.transport.net.Network;
import io.faro.transport.net.StreamHandler;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The network of one client's connections to coordinators. One that gets no socket is repeated
 * ahead of the links in the {@link SocketQueue}, so that leases continue. Thread-safe.
 */
public final class ReclaimingNetwork implements Network {
  /** About a second, in steps of the queue. */
  private static final int MAX_ATTEMPTS = 50;

  private static final StreamHandler DISCARDING_HANDLER =
      new StreamHandler() {
        @Override
        public void onBytes(ByteBuf bytes) {}

        @Override
        public @Nullable ByteBuf acquireReadBuffer() {
          return null;
        }

        @Override
        public void onClosed(String reason) {}
      };

  private final Network network;
  private final EventLoop loop;
  private final SocketQueue sockets;

  ReclaimingNetwork(Network network, EventLoop loop, SocketQueue sockets) {
    this.network = network;
    this.loop = loop;
    this.sockets = sockets;
  }

  @Override
  public void connect(Address address, Function<ByteStream, StreamHandler> handlerFactory) {
    connect(address, handlerFactory, MAX_ATTEMPTS);
  }

  private void connect(
      Address address, Function<ByteStream, StreamHandler> handlerFactory, int attemptCount) {
    network.connect(
        address,
        stream -> {
          if (stream.hasSocket() || attemptCount == 1) {
            return handlerFactory.apply(stream);
          }
          loop.execute(
              () ->
                  sockets.addPriorityRetry(
                      () -> connect(address, handlerFactory, attemptCount - 1)));
          return DISCARDING_HANDLER;
        });
  }

  /** Returns the network for links, which wait in the queue themselves. */
  Network getLinkNetwork() {
    return network;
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
}
