package io.faro.testing.harness;

import io.faro.core.runtime.EventLoop;
import io.faro.transport.net.ByteStream;
import io.faro.transport.net.StreamHandler;
import io.netty.buffer.ByteBuf;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The base of interceptors between a stream and its handler. Confined to the stream's loop. */
public abstract class ForwardingConnection implements ByteStream, StreamHandler {
  private final ByteStream stream;
  private @Nullable StreamHandler handler;

  protected ForwardingConnection(ByteStream stream) {
    this.stream = stream;
  }

  /** Creates the intercepted handler, and returns the handler for the underlying stream. */
  public StreamHandler attachHandler(Function<ByteStream, StreamHandler> handlerFactory) {
    handler = handlerFactory.apply(this);
    return this;
  }

  @Override
  public EventLoop getLoop() {
    return stream.getLoop();
  }

  @Override
  public String getRemoteAddress() {
    return stream.getRemoteAddress();
  }

  @Override
  public boolean hasSocket() {
    return stream.hasSocket();
  }

  @Override
  public CompletableFuture<Void> write(ByteBuf... buffers) {
    return stream.write(buffers);
  }

  @Override
  public void close() {
    stream.close();
  }

  @Override
  public void onBytes(ByteBuf bytes) {
    Objects.requireNonNull(handler).onBytes(bytes);
  }

  @Override
  public @Nullable ByteBuf acquireReadBuffer() {
    return Objects.requireNonNull(handler).acquireReadBuffer();
  }

  @Override
  public void onClosed(String reason) {
    Objects.requireNonNull(handler).onClosed(reason);
  }
}
