package io.faro.client.internal.connection;

import io.faro.core.Address;
import io.faro.core.runtime.EventLoop;
import io.faro.transport.net.ByteStream;
import io.faro.transport.net.Network;
import io.faro.transport.net.StreamHandler;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.util.function.Function;

/**
 * The network of one client. It reports each socket that it cannot create to the client's {@link
 * SocketQueue}, which then closes idle connections. Thread-safe.
 */
public final class ReclaimingNetwork implements Network {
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
    network.connect(
        address,
        stream -> {
          if (!stream.hasSocket()) {
            // This task precedes the one in which the caller handles the failure.
            loop.execute(sockets::recordFailure);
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
}
