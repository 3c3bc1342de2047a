package io.faro.server;

import io.faro.core.Address;
import io.faro.transport.net.ByteStream;
import io.faro.transport.net.Network;
import io.faro.transport.net.StreamHandler;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Shows the bytes that outgoing connections receive to {@code observer}. */
record ObservedNetwork(Network network, Consumer<ByteBuf> observer) implements Network {
  @Override
  public void connect(Address address, Function<ByteStream, StreamHandler> handlerFactory) {
    network.connect(address, handlerFactory.andThen(this::observe));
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

  private StreamHandler observe(StreamHandler handler) {
    return new StreamHandler() {
      @Override
      public void onBytes(ByteBuf bytes) {
        observer.accept(bytes);
        handler.onBytes(bytes);
      }

      @Override
      public @Nullable ByteBuf acquireReadBuffer() {
        return handler.acquireReadBuffer();
      }

      @Override
      public void onClosed(String reason) {
        handler.onClosed(reason);
      }
    };
  }
}
