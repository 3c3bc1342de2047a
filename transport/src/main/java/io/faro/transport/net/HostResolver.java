package io.faro.transport.net;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Resolves host names, also at the limit of open files. A lookup needs a descriptor, and the JVM
 * would cache its failure as an unknown host. So during a shortage, a host keeps its last address.
 * Thread-safe; {@link #resolve} blocks.
 */
final class HostResolver {
  private static final int MAX_HOSTS = 16_384;

  /** Longer than the 10 s for which the JVM caches a failed lookup. */
  private static final Duration SHORTAGE_PERIOD = Duration.ofSeconds(15);

  interface Lookup {
    InetAddress findAddress(String host) throws UnknownHostException;
  }

  private final Lookup lookup;
  private final BooleanSupplier hasFreeDescriptor;
  private final Map<String, InetAddress> addressesByHost = new LinkedHashMap<>(16, 0.75f, true);
  private volatile long shortageNanos = System.nanoTime() - SHORTAGE_PERIOD.toNanos();

  HostResolver(Lookup lookup, BooleanSupplier hasFreeDescriptor) {
    this.lookup = lookup;
    this.hasFreeDescriptor = hasFreeDescriptor;
  }

  /** Returns null if {@code host} has no known address, and no descriptor is free for a lookup. */
  @Nullable InetAddress resolve(String host) throws UnknownHostException {
    if (!hasFreeDescriptor.getAsBoolean()) {
      recordShortage();
      return findLastAddress(host);
    }
    try {
      InetAddress address = lookup.findAddress(host);
      addAddress(host, address);
      return address;
    } catch (UnknownHostException e) {
      // Another thread may have taken the descriptor.
      InetAddress lastAddress = findLastAddress(host);
      if (lastAddress == null || System.nanoTime() - shortageNanos >= SHORTAGE_PERIOD.toNanos()) {
        throw e;
      }
      return lastAddress;
    }
  }

  void recordShortage() {
    shortageNanos = System.nanoTime();
  }

  private synchronized @Nullable InetAddress findLastAddress(String host) {
    return addressesByHost.get(host);
  }

  private synchronized void addAddress(String host, InetAddress address) {
    addressesByHost.put(host, address);
    if (addressesByHost.size() > MAX_HOSTS) {
      addressesByHost.remove(addressesByHost.keySet().iterator().next());
    }
  }
}
