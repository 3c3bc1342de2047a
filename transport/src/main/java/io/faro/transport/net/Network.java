package io.faro.transport.net;

import io.faro.core.Address;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.util.function.Function;

/** The byte streams of one process. Any number of clients and listeners may share a network. */
public interface Network extends AutoCloseable {
  /**
   * Starts a connection. {@code handlerFactory} runs on the stream's loop before the connection is
   * established; a failure to connect reaches {@link StreamHandler#onClosed}. The handler must not
   * write before it has received bytes.
   */
  void connect(Address address, Function<ByteStream, StreamHandler> handlerFactory);

  /** Accepts connections. {@code handlerFactory} runs on each new stream's loop. */
  Listener listen(Address address, Function<ByteStream, StreamHandler> handlerFactory)
      throws IOException;

  /** Returns the allocator for payloads. */
  ByteBufAllocator getAllocator();

  /** Closes every stream and listener. */
  @Override
  void close();

  /** A bound port. */
  interface Listener extends AutoCloseable {
    /** Returns the bound address, with the actual port if port 0 was requested. */
    Address getAddress();

    /** Stops accepting. Accepted streams stay open. */
    @Override
    void close();
  }
}
