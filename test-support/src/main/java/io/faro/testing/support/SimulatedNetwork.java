package io.faro.testing.support;

import io.faro.core.Address;
import io.faro.core.runtime.EventLoop;
import io.faro.transport.net.ByteStream;
import io.faro.transport.net.FailedStream;
import io.faro.transport.net.Network;
import io.faro.transport.net.StreamHandler;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * TCP between simulated processes, whose names are their host names. Streams keep their order, and
 * are delayed and segmented at random. A partition holds bytes until it ends, as retransmission
 * does, and a reset drops the bytes in flight.
 */
public final class SimulatedNetwork {
  private static final Duration MIN_LATENCY = Duration.ofNanos(50_000);
  private static final Duration MAX_LATENCY = Duration.ofMillis(8);

  /** A throttled stream delivers one segment in each interval. */
  private static final Duration THROTTLED_INTERVAL = Duration.ofMillis(50);

  private static final int THROTTLED_SEGMENT_BYTES = 32;

  private record Binding(Host host, Function<ByteStream, StreamHandler> handlerFactory) {}

  private final Scheduler scheduler;
  private final Map<Address, List<Binding>> bindings = new HashMap<>();
  private final List<BiPredicate<String, String>> partitions = new ArrayList<>();
  private BiPredicate<String, String> isThrottled = (source, destination) -> false;
  private final Map<String, Duration> addedLatencies = new HashMap<>();
  private final Set<Stream> openStreams = new LinkedHashSet<>();
  private final Set<Stream> blockedStreams = new LinkedHashSet<>();

  public SimulatedNetwork(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  public Host attach(SimulatedProcess process) {
    Host host = new Host(process);
    process.addExitListener(host::close);
    return host;
  }

  /** Blocks the (source, destination) pairs that match, until the result is run. */
  public Runnable partition(BiPredicate<String, String> isBlocked) {
    partitions.add(isBlocked);
    return () -> {
      partitions.remove(isBlocked);
      List<Stream> streams = List.copyOf(blockedStreams);
      blockedStreams.clear();
      streams.forEach(Stream::scheduleDelivery);
    };
  }

  /** Limits each stream of the (source, destination) pairs that match to 640 bytes a second. */
  public void setThrottled(BiPredicate<String, String> isThrottled) {
    this.isThrottled = isThrottled;
  }

  /** Delays all that {@code hostName} sends from now on by a further {@code latency}. */
  public void addLatency(String hostName, Duration latency) {
    addedLatencies.merge(hostName, latency, Duration::plus);
  }

  /** Resets every connection of {@code hostName}, which loses requests and acknowledgements. */
  public void resetConnections(String hostName) {
    for (Stream stream : List.copyOf(openStreams)) {
      if (stream.host.process.getName().equals(hostName) || stream.peerName.equals(hostName)) {
        stream.outbound.clear();
        stream.closeWithReason("connection reset");
      }
    }
  }

  /** The network interface of one process. */
  public final class Host implements Network {
    private final SimulatedProcess process;
    private final CountingAllocator allocator = new CountingAllocator();
    private int socketLimit = Integer.MAX_VALUE;
    private int socketCount;
    private boolean portSharing;

    private Host(SimulatedProcess process) {
      this.process = process;
    }

    public int getSocketCount() {
      return socketCount;
    }

    /** Makes {@link #connect} fail while this host has {@code socketLimit} open streams. */
    public void setSocketLimit(int socketLimit) {
      this.socketLimit = socketLimit;
    }

    /** As SO_REUSEPORT on each listener. */
    public void setPortSharing(boolean enabled) {
      portSharing = enabled;
    }

    /** Returns the bytes of the buffers that were allocated and not released. */
    public long getAllocatedBytes() {
      return allocator.getAllocatedBytes();
    }

    @Override
    public void connect(Address address, Function<ByteStream, StreamHandler> handlerFactory) {
      if (socketCount >= socketLimit) {
        ByteStream stream = new FailedStream(process.newEventLoop("io"), address);
        stream
            .getLoop()
            .execute(() -> handlerFactory.apply(stream).onClosed("cannot create a socket"));
      } else if (process.isAlive()) {
        Stream stream = new Stream(this, address.host(), handlerFactory);
        stream.transmit(() -> accept(address, stream));
      }
    }

    @Override
    public Listener listen(Address address, Function<ByteStream, StreamHandler> handlerFactory)
        throws IOException {
      Address boundAddress = new Address(process.getName(), address.port());
      Binding binding = new Binding(this, handlerFactory);
      List<Binding> portBindings = bindings.computeIfAbsent(boundAddress, key -> new ArrayList<>());
      if (!portBindings.stream().allMatch(other -> portSharing && other.host.portSharing)) {
        throw new IOException(boundAddress + " is in use");
      }
      portBindings.add(binding);
      return new Listener() {
        @Override
        public Address getAddress() {
          return boundAddress;
        }

        @Override
        public void close() {
          portBindings.remove(binding);
        }
      };
    }

    @Override
    public ByteBufAllocator getAllocator() {
      return allocator;
    }

    @Override
    public void close() {
      bindings.values().forEach(list -> list.removeIf(binding -> binding.host().equals(this)));
      List.copyOf(openStreams).stream().filter(s -> s.host.equals(this)).forEach(Stream::close);
    }

    private void accept(Address address, Stream client) {
      List<Binding> listeners = bindings.getOrDefault(address, List.of());
      if (!listeners.isEmpty()) {
        Binding binding =
            listeners.get(
                listeners.size() == 1 ? 0 : scheduler.getRandom().nextInt(listeners.size()));
        Stream server = new Stream(binding.host(), process.getName(), binding.handlerFactory());
        server.peer = client;
        client.peer = server;
      } else if (!isBlocked(address.host(), process.getName())) {
        client.closeWithReason("connection refused");
      }
    }
  }

  private boolean isBlocked(String source, String destination) {
    return partitions.stream().anyMatch(partition -> partition.test(source, destination));
  }

  private final class Stream implements ByteStream {
    private final Host host;
    private final String peerName;
    private final EventLoop loop;
    private final Queue<Runnable> outbound = new ArrayDeque<>();
    private final Queue<Runnable> delayed = new ArrayDeque<>();
    private @Nullable Stream peer;
    private @Nullable StreamHandler handler;
    private boolean deliveryScheduled;
    private boolean closed;

    Stream(Host host, String peerName, Function<ByteStream, StreamHandler> handlerFactory) {
      this.host = host;
      this.peerName = peerName;
      this.loop = host.process.newEventLoop("io");
      openStreams.add(this);
      host.socketCount++;
      loop.execute(() -> handler = handlerFactory.apply(this));
    }

    @Override
    public EventLoop getLoop() {
      return loop;
    }

    @Override
    public String getRemoteAddress() {
      return peerName;
    }

    @Override
    public CompletableFuture<Void> write(ByteBuf... buffers) {
      ByteBuf joined = Unpooled.wrappedBuffer(buffers);
      byte[] bytes = ByteBufUtil.getBytes(joined);
      joined.release();
      // Splitting a write lets a reset or a partition arrive in the middle of a frame.
      int splitOffset = scheduler.getRandom().nextInt(4 * bytes.length);
      if (splitOffset > 0 && splitOffset < bytes.length) {
        transmitBytes(Arrays.copyOf(bytes, splitOffset));
        transmitBytes(Arrays.copyOfRange(bytes, splitOffset, bytes.length));
      } else {
        transmitBytes(bytes);
      }
      return CompletableFuture.completedFuture(null);
    }

    @Override
    public void close() {
      closeWithReason("closed locally");
    }

    void closeWithReason(String reason) {
      if (closed) {
        return;
      }
      transmit(
          () -> {
            Stream receiver = peer;
            if (receiver != null) {
              receiver.loop.execute(() -> receiver.closeWithReason("the peer closed"));
            }
          });
      closed = true;
      openStreams.remove(this);
      host.socketCount--;
      loop.execute(() -> Objects.requireNonNull(handler).onClosed(reason));
    }

    private void transmitBytes(byte[] bytes) {
      int segmentBytes = isThrottled() ? THROTTLED_SEGMENT_BYTES : bytes.length;
      for (int start = 0; start < bytes.length; start += segmentBytes) {
        byte[] segment =
            Arrays.copyOfRange(bytes, start, Math.min(bytes.length, start + segmentBytes));
        transmit(() -> Objects.requireNonNull(peer).receive(segment));
      }
    }

    private boolean isThrottled() {
      return isThrottled.test(host.process.getName(), peerName);
    }

    private void receive(byte[] bytes) {
      loop.execute(
          () -> {
            if (!closed) {
              Objects.requireNonNull(handler).onBytes(Unpooled.wrappedBuffer(bytes));
            }
          });
    }

    void transmit(Runnable arrival) {
      if (closed) {
        return;
      }
      Duration latency = addedLatencies.get(host.process.getName());
      if (latency == null) {
        outbound.add(arrival);
        scheduleDelivery();
      } else {
        delayed.add(arrival);
        scheduler.schedule(
            latency,
            () -> {
              outbound.add(delayed.remove());
              scheduleDelivery();
            });
      }
    }

    void scheduleDelivery() {
      if (!deliveryScheduled && !outbound.isEmpty()) {
        deliveryScheduled = true;
        long latencyNanos =
            isThrottled()
                ? THROTTLED_INTERVAL.toNanos()
                : scheduler.drawNanos(MIN_LATENCY, MAX_LATENCY);
        scheduler.scheduleAt(scheduler.getNanoTime() + latencyNanos, this::deliver);
      }
    }

    private void deliver() {
      deliveryScheduled = false;
      if (isBlocked(host.process.getName(), peerName)) {
        blockedStreams.add(this);
        return;
      }
      int count =
          outbound.isEmpty() || isThrottled()
              ? 1
              : 1 + scheduler.getRandom().nextInt(outbound.size());
      for (; count > 0 && !outbound.isEmpty(); count--) {
        outbound.remove().run();
      }
      scheduleDelivery();
    }
  }
}
