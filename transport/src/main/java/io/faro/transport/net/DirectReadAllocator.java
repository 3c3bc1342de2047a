package io.faro.transport.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.IntegerUnixChannelOption;
import io.netty.util.UncheckedBooleanSupplier;
import java.util.concurrent.TimeUnit;

/**
 * Reads into the handler's buffer when it offers one, and otherwise into an adaptive buffer. While
 * much of that buffer is unfilled, the socket's low-water mark saves a wake-up for each packet.
 */
final class DirectReadAllocator extends AdaptiveRecvByteBufAllocator {
  private static final ChannelOption<Integer> LOW_WATER_MARK =
      new IntegerUnixChannelOption("SO_RCVLOWAT", 1, 18);

  private static final int MIN_AWAITED_BYTES = 128 << 10;
  private static final int MAX_AWAITED_BYTES = 512 << 10;

  /** Bytes below the mark are read after this time, so that a slow peer does not look silent. */
  private static final long MAX_WAIT_MILLIS = 50;

  private final Channel channel;
  private final StreamHandler handler;
  private int lowWaterMark = 1;
  private boolean resetScheduled;

  DirectReadAllocator(Channel channel, StreamHandler handler) {
    super(512, 2048, 32 << 10);
    this.channel = channel;
    this.handler = handler;
  }

  @Override
  @SuppressWarnings("deprecation") // The interface's return type is deprecated.
  public RecvByteBufAllocator.Handle newHandle() {
    return new DirectReadHandle((ExtendedHandle) super.newHandle());
  }

  /** Delays the next read until part of {@code byteCount} bytes, which are due, has arrived. */
  private void awaitBytes(int byteCount) {
    setLowWaterMark(byteCount < MIN_AWAITED_BYTES ? 1 : Math.min(byteCount, MAX_AWAITED_BYTES));
    if (lowWaterMark > 1 && !resetScheduled) {
      resetScheduled = true;
      channel.eventLoop().schedule(this::resetLowWaterMark, MAX_WAIT_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  private void resetLowWaterMark() {
    resetScheduled = false;
    setLowWaterMark(1);
  }

  private void setLowWaterMark(int byteCount) {
    if (byteCount != lowWaterMark && channel instanceof EpollSocketChannel && channel.isOpen()) {
      channel.config().setOption(LOW_WATER_MARK, byteCount);
      lowWaterMark = byteCount;
    }
  }

  private final class DirectReadHandle extends RecvByteBufAllocator.DelegatingHandle
      implements RecvByteBufAllocator.ExtendedHandle {
    private final RecvByteBufAllocator.ExtendedHandle adaptiveHandle;

    /** The unfilled part of the handler's last buffer; 0 if it offered none. */
    private int unfilledBytes;

    DirectReadHandle(RecvByteBufAllocator.ExtendedHandle adaptiveHandle) {
      super(adaptiveHandle);
      this.adaptiveHandle = adaptiveHandle;
    }

    @Override
    public ByteBuf allocate(ByteBufAllocator allocator) {
      ByteBuf buffer = handler.acquireReadBuffer();
      unfilledBytes = buffer == null ? 0 : buffer.writableBytes();
      return buffer != null ? buffer : super.allocate(allocator);
    }

    @Override
    public void lastBytesRead(int byteCount) {
      super.lastBytesRead(byteCount);
      unfilledBytes -= Math.max(0, byteCount);
    }

    @Override
    public void readComplete() {
      super.readComplete();
      awaitBytes(unfilledBytes);
    }

    @Override
    public boolean continueReading(UncheckedBooleanSupplier maybeMoreData) {
      return adaptiveHandle.continueReading(maybeMoreData);
    }
  }
}
