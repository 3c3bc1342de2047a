package io.faro.transport.net;

import io.faro.core.Address;
import io.faro.core.runtime.EventLoop;
import io.netty.buffer.ByteBuf;
import java.util.concurrent.CompletableFuture;

/** The stream of a connection that got no socket. It is closed from the start. */
public record FailedStream(EventLoop loop, Address address) implements ByteStream {
  @Override
  public EventLoop getLoop() {
    return loop;
  }

  @Override
  public String getRemoteAddress() {
    return address.toString();
  }

  @Override
  public boolean hasSocket() {
    return false;
  }

  @Override
  public CompletableFuture<Void> write(ByteBuf... buffers) {
    for (ByteBuf buffer : buffers) {
      buffer.release();
    }
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public void close() {}
}
