package io.faro.transport.net;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.faro.core.runtime.EventLoop;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Function;
import java.util.function.Supplier;

/** Adapts a Netty channel to {@link ByteStream} and {@link StreamHandler}. */
final class NettyStream implements ByteStream, EventLoop {
  private final Channel channel;
  private final Supplier<String> remoteAddress;
  private String closeReason = "the peer closed the connection";

  NettyStream(Channel channel, Supplier<String> remoteAddress) {
    this.channel = channel;
    this.remoteAddress = remoteAddress;
  }

  /** Creates the handler. With {@code directReads}, payloads are read straight into its buffers. */
  void attach(Function<ByteStream, StreamHandler> handlerFactory, boolean directReads) {
    StreamHandler handler = handlerFactory.apply(this);
    if (directReads) {
      channel.config().setRecvByteBufAllocator(new DirectReadAllocator(channel, handler));
    }
    channel.closeFuture().addListener(future -> execute(() -> handler.onClosed(closeReason)));
    channel
        .pipeline()
        .addLast(
            new ChannelInboundHandlerAdapter() {
              @Override
              public void channelRead(ChannelHandlerContext context, Object message) {
                ByteBuf bytes = (ByteBuf) message;
                try {
                  handler.onBytes(bytes);
                } finally {
                  bytes.release();
                }
              }

              @Override
              public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
                fail(cause);
              }
            });
  }

  /** Closes the channel with {@code cause} as the reason. */
  void fail(Throwable cause) {
    closeReason = cause.getMessage() == null ? cause.toString() : cause.getMessage();
    close();
  }

  @Override
  public EventLoop getLoop() {
    return this;
  }

  @Override
  public String getRemoteAddress() {
    return remoteAddress.get();
  }

  @Override
  public CompletableFuture<Void> write(ByteBuf... buffers) {
    for (int index = 0; index < buffers.length - 1; index++) {
      channel.write(buffers[index]);
    }
    CompletableFuture<Void> released = new CompletableFuture<>();
    channel.writeAndFlush(buffers[buffers.length - 1]).addListener(f -> released.complete(null));
    return released;
  }

  @Override
  public void close() {
    channel.close();
  }

  @Override
  public void execute(Runnable task) {
    try {
      channel.eventLoop().execute(task);
    } catch (RejectedExecutionException e) {
      // The network is closed, and EventLoop drops later tasks.
    }
  }

  @Override
  public Timer schedule(Duration delay, Runnable task) {
    return toTimer(() -> channel.eventLoop().schedule(task, delay.toNanos(), NANOSECONDS));
  }

  @Override
  public Timer scheduleRepeating(Duration interval, Runnable task) {
    long nanos = interval.toNanos();
    return toTimer(
        () -> channel.eventLoop().scheduleWithFixedDelay(task, nanos, nanos, NANOSECONDS));
  }

  private static Timer toTimer(Supplier<Future<?>> scheduler) {
    try {
      Future<?> future = scheduler.get();
      return () -> future.cancel(false);
    } catch (RejectedExecutionException e) {
      return () -> {};
    }
  }
}
