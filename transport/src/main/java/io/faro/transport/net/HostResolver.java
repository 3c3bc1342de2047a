package io.faro.transport.net;

import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Resolves host names without blocking. Each host has at most one lookup, on a thread of its own,
 * so a slow one delays no other host. If it is slow or fails, the host keeps its last address.
 * Thread-safe.
 */
final class HostResolver implements AutoCloseable {
  private static final int MAX_HOSTS = 16_384;

  /** Shorter than the timeout of a handshake, whose error would blame the peer. */
  private static final Duration FIRST_LOOKUP_TIMEOUT = Duration.ofSeconds(2);

  /** For a host with a last address. */
  private static final Duration REFRESH_TIMEOUT = Duration.ofMillis(100);

  interface Lookup {
    InetAddress findAddress(String host) throws UnknownHostException;
  }

  /** A lookup needs a descriptor, and the JVM would cache its failure as an unknown host. */
  static final class NoDescriptorException extends IOException {
    private static final long serialVersionUID = 1;

    NoDescriptorException(String host) {
      super("cannot look up " + host + ": Too many open files");
    }
  }

  /** {@code staleCause} is empty, or says why {@code address} is that of an earlier lookup. */
  record Result(InetAddress address, String staleCause) {}

  private final Lookup lookup;
  private final BooleanSupplier hasFreeDescriptor;
  private final ExecutorService executor =
      Executors.newCachedThreadPool(new DefaultThreadFactory("faro-resolver", true));
  private final Map<String, InetAddress> addressesByHost = new LinkedHashMap<>(16, 0.75f, true);

  /** The hosts whose lookup is in progress. A result completes at its timeout at the latest. */
  private final Map<String, CompletableFuture<Result>> resultsByHost = new HashMap<>();

  HostResolver(Lookup lookup, BooleanSupplier hasFreeDescriptor) {
    this.lookup = lookup;
    this.hasFreeDescriptor = hasFreeDescriptor;
  }

  /** The future fails with an {@link IOException}. A lookup continues after its timeout. */
  synchronized CompletableFuture<Result> resolve(String host) {
    InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host);
    if (literal != null) {
      return CompletableFuture.completedFuture(new Result(literal, ""));
    }
    CompletableFuture<Result> pending = resultsByHost.get(host);
    if (pending != null) {
      return pending;
    }
    CompletableFuture<Result> result = new CompletableFuture<>();
    InetAddress lastAddress = addressesByHost.get(host);
    executor.execute(() -> runLookup(host, lastAddress, result));
    resultsByHost.put(host, result);
    long timeoutMillis = (lastAddress == null ? FIRST_LOOKUP_TIMEOUT : REFRESH_TIMEOUT).toMillis();
    CompletableFuture.delayedExecutor(timeoutMillis, TimeUnit.MILLISECONDS, Runnable::run)
        .execute(
            () ->
                failLookup(
                    result,
                    lastAddress,
                    new IOException(
                        "the name lookup of %s took over %d ms".formatted(host, timeoutMillis))));
    return result;
  }

  @Override
  public void close() {
    executor.shutdown();
  }

  private void runLookup(
      String host, @Nullable InetAddress lastAddress, CompletableFuture<Result> result) {
    try {
      if (!hasFreeDescriptor.getAsBoolean()) {
        throw new NoDescriptorException(host);
      }
      InetAddress address = lookup.findAddress(host);
      finishLookup(host, address);
      result.complete(new Result(address, ""));
    } catch (NoDescriptorException e) {
      finishLookup(host, null);
      failLookup(result, lastAddress, e);
    } catch (UnknownHostException | RuntimeException e) {
      finishLookup(host, null);
      failLookup(result, lastAddress, new UnknownHostException("unknown host " + e.getMessage()));
    }
  }

  private static void failLookup(
      CompletableFuture<Result> result, @Nullable InetAddress lastAddress, IOException cause) {
    if (lastAddress == null) {
      result.completeExceptionally(cause);
    } else {
      result.complete(new Result(lastAddress, String.valueOf(cause.getMessage())));
    }
  }

  private synchronized void finishLookup(String host, @Nullable InetAddress address) {
    resultsByHost.remove(host);
    if (address != null) {
      addressesByHost.put(host, address);
    }
    if (addressesByHost.size() > MAX_HOSTS) {
      addressesByHost.remove(addressesByHost.keySet().iterator().next());
    }
  }
}
