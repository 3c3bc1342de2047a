package io.faro.testing.harness;

import io.faro.core.Address;
import io.faro.transport.net.ByteStream;
import io.faro.transport.net.Network;
import io.faro.transport.net.StreamHandler;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.util.function.Function;

/** The base of networks that intercept the connections of another network. */
public abstract class ForwardingNetwork implements Network {
  protected final Network delegate;

  protected ForwardingNetwork(Network delegate) {
    this.delegate = delegate;
  }

  @Override
  public Listener listen(Address address, Function<ByteStream, StreamHandler> handlerFactory)
      throws IOException {
    return delegate.listen(address, handlerFactory);
  }

  @Override
  public ByteBufAllocator getAllocator() {
    return delegate.getAllocator();
  }

  @Override
  public void close() {
    delegate.close();
  }
}
