package io.faro.transport.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.faro.transport.net.HostResolver.Result;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class HostResolverTest {
  private static final InetAddress ADDRESS = InetAddress.getLoopbackAddress();

  /** The lookups of hosts whose name starts with "slow" wait for it. */
  private volatile CompletableFuture<Void> slowAnswer = new CompletableFuture<>();

  private volatile boolean hasFreeDescriptor = true;
  private volatile boolean failsLookups;
  private final AtomicInteger lookupCount = new AtomicInteger();
  private final HostResolver resolver =
      new HostResolver(this::findAddress, () -> hasFreeDescriptor);

  @AfterEach
  void closeResolver() {
    slowAnswer.complete(null);
    resolver.close();
  }

  @Test
  void slowLookupsDelayNoOtherHostAndTheirErrorNamesThem() {
    List<CompletableFuture<Result>> slowResults =
        IntStream.range(0, 100).mapToObj(index -> resolver.resolve("slow-" + index % 20)).toList();

    assertThat(resolver.resolve("fast").join()).isEqualTo(new Result(ADDRESS, ""));
    assertThatThrownBy(slowResults.get(99)::join)
        .hasMessageContaining("the name lookup of slow-19 took over 2000 ms");
    assertThat(lookupCount).hasValue(21);
  }

  @Test
  void literalNeedsNoLookup() {
    assertThat(resolver.resolve("127.0.0.1")).isCompletedWithValue(new Result(ADDRESS, ""));
    assertThat(resolver.resolve("[::1]").join().address().isLoopbackAddress()).isTrue();
    assertThat(lookupCount).hasValue(0);
  }

  @Test
  void hostKeepsItsLastAddressDuringASlowLookup() {
    slowAnswer.complete(null);
    resolver.resolve("slow").join();
    slowAnswer = new CompletableFuture<>();

    assertThat(resolver.resolve("slow").join())
        .isEqualTo(new Result(ADDRESS, "the name lookup of slow took over 100 ms"));
  }

  @Test
  void hostKeepsItsLastAddressAfterAFailedLookup() {
    resolver.resolve("known").join();
    failsLookups = true;

    assertThat(resolver.resolve("known").join().address()).isEqualTo(ADDRESS);
    assertThatThrownBy(resolver.resolve("new")::join).hasMessageContaining("unknown host new");
  }

  @Test
  void startsNoLookupWithoutADescriptor() {
    resolver.resolve("known").join();
    hasFreeDescriptor = false;

    assertThat(resolver.resolve("known").join().address()).isEqualTo(ADDRESS);
    assertThatThrownBy(resolver.resolve("new")::join)
        .hasCauseInstanceOf(HostResolver.NoDescriptorException.class);
    assertThat(lookupCount).hasValue(1);
  }

  private InetAddress findAddress(String host) throws UnknownHostException {
    lookupCount.incrementAndGet();
    if (host.startsWith("slow")) {
      slowAnswer.join();
    }
    if (failsLookups) {
      throw new UnknownHostException(host);
    }
    return ADDRESS;
  }
}
