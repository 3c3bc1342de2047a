package io.faro.testing.faults;

import io.faro.core.Address;
import io.faro.core.runtime.EventLoop;
import io.faro.testing.harness.ForwardingConnection;
import io.faro.testing.harness.ForwardingNetwork;
import io.faro.transport.net.ByteStream;
import io.faro.transport.net.Network;
import io.faro.transport.net.StreamHandler;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Applies a {@link NetworkFault} to the connections of one process. Thread-safe. */
final class FaultyNetwork extends ForwardingNetwork {
  private static final double DAMAGE_PROBABILITY = 0.1;

  private final Random random;
  private final Set<Connection> connections = ConcurrentHashMap.newKeySet();
  private volatile NetworkFault fault = NetworkFault.NONE;

  FaultyNetwork(Network delegate, long seed) {
    super(delegate);
    this.random = new Random(seed);
  }

  /** Returns a network that follows the {@link NodeFaults} of {@code configurationFile}. */
  static FaultyNetwork ofNode(Network delegate, Path configurationFile, EventLoop loop) {
    FaultyNetwork network = new FaultyNetwork(delegate, configurationFile.hashCode());
    NodeFaults.followFaults(configurationFile, loop, faults -> network.setFault(faults.network()));
    return network;
  }

  /** Replaces the current fault, and delivers the bytes that it no longer blocks. */
  void setFault(NetworkFault newFault) {
    fault = newFault;
    connections.forEach(connection -> connection.getLoop().execute(connection::runUnblockedSteps));
  }

  @Override
  public void connect(Address address, Function<ByteStream, StreamHandler> handlerFactory) {
    delegate.connect(
        address,
        stream -> new Connection(stream, address.toString()).attachHandler(handlerFactory));
  }

  @Override
  public Listener listen(Address address, Function<ByteStream, StreamHandler> handlerFactory)
      throws IOException {
    return delegate.listen(
        address, stream -> new Connection(stream, "").attachHandler(handlerFactory));
  }

  /** Returns a copy of {@code bytes}, in which one random bit is flipped. */
  private ByteBuf flipBit(ByteBuf bytes) {
    ByteBuf copy = Unpooled.copiedBuffer(bytes);
    if (copy.isReadable()) {
      int index = random.nextInt(copy.readableBytes());
      copy.setByte(index, copy.getByte(index) ^ (1 << random.nextInt(Byte.SIZE)));
    }
    return copy;
  }

  /** Confined to the stream's loop. The sender's flow control bounds the blocked bytes. */
  private final class Connection extends ForwardingConnection {
    private final String peer;
    private final Queue<Runnable> sendSteps = new ArrayDeque<>();
    private final Queue<Runnable> receiveSteps = new ArrayDeque<>();
    private boolean reset;

    Connection(ByteStream stream, String peer) {
      super(stream);
      this.peer = peer;
    }

    @Override
    public StreamHandler attachHandler(Function<ByteStream, StreamHandler> handlerFactory) {
      connections.add(this);
      return super.attachHandler(handlerFactory);
    }

    void runUnblockedSteps() {
      while (!sendSteps.isEmpty() && !isBlocked(NetworkFault.Type.BLOCK_SENT)) {
        sendSteps.remove().run();
      }
      while (!receiveSteps.isEmpty() && !isBlocked(NetworkFault.Type.BLOCK_RECEIVED)) {
        receiveSteps.remove().run();
      }
    }

    @Override
    public CompletableFuture<Void> write(ByteBuf... buffers) {
      boolean flip = drawDamage(NetworkFault.Type.FLIP_BITS);
      if (!flip && sendSteps.isEmpty() && !isBlocked(NetworkFault.Type.BLOCK_SENT)) {
        return super.write(buffers);
      }
      // The sender's buffers are released at once, as if the kernel had accepted them.
      ByteBuf original = Unpooled.wrappedBuffer(buffers);
      ByteBuf copy = flip ? flipBit(original) : Unpooled.copiedBuffer(original);
      original.release();
      sendSteps.add(() -> super.write(copy));
      runUnblockedSteps();
      return CompletableFuture.completedFuture(null);
    }

    @Override
    public void close() {
      sendSteps.add(super::close);
      runUnblockedSteps();
    }

    @Override
    public void onBytes(ByteBuf bytes) {
      reset |= drawDamage(NetworkFault.Type.LOSE_RESPONSES);
      if (reset) {
        super.close();
        return;
      }
      boolean flip = drawDamage(NetworkFault.Type.FLIP_BITS);
      if (!flip && receiveSteps.isEmpty() && !isBlocked(NetworkFault.Type.BLOCK_RECEIVED)) {
        super.onBytes(bytes);
        return;
      }
      ByteBuf copy = flip ? flipBit(bytes) : Unpooled.copiedBuffer(bytes);
      receiveSteps.add(() -> super.onBytes(copy));
      runUnblockedSteps();
    }

    @Override
    public @Nullable ByteBuf acquireReadBuffer() {
      return fault.getType(peer) == NetworkFault.Type.NONE && receiveSteps.isEmpty()
          ? super.acquireReadBuffer()
          : null;
    }

    @Override
    public void onClosed(String reason) {
      receiveSteps.add(
          () -> {
            connections.remove(this);
            super.onClosed(reason);
          });
      runUnblockedSteps();
    }

    private boolean isBlocked(NetworkFault.Type direction) {
      NetworkFault.Type type = fault.getType(peer);
      return type == direction || type == NetworkFault.Type.BLOCK_BOTH;
    }

    private boolean drawDamage(NetworkFault.Type type) {
      return fault.getType(peer) == type && random.nextDouble() < DAMAGE_PROBABILITY;
    }
  }
}
