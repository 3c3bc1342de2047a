package io.faro.transport.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.InetAddress;
import java.net.UnknownHostException;
import org.junit.jupiter.api.Test;

class HostResolverTest {
  private static final InetAddress ADDRESS = InetAddress.getLoopbackAddress();

  private boolean hasFreeDescriptor = true;
  private boolean failsLookups;
  private int lookupCount;
  private final HostResolver resolver =
      new HostResolver(this::findAddress, () -> hasFreeDescriptor);

  @Test
  void startsNoLookupWithoutADescriptor() throws UnknownHostException {
    resolver.resolve("known");
    hasFreeDescriptor = false;

    assertThat(resolver.resolve("known")).isEqualTo(ADDRESS);
    assertThat(resolver.resolve("new")).isNull();
    assertThat(lookupCount).isOne();
  }

  @Test
  void keepsTheLastAddressAfterAFailedLookupOnlyDuringAShortage() throws UnknownHostException {
    resolver.resolve("known");
    failsLookups = true;
    assertThatThrownBy(() -> resolver.resolve("known")).isInstanceOf(UnknownHostException.class);

    resolver.recordShortage();

    assertThat(resolver.resolve("known")).isEqualTo(ADDRESS);
  }

  private InetAddress findAddress(String host) throws UnknownHostException {
    lookupCount++;
    if (failsLookups) {
      throw new UnknownHostException(host);
    }
    return ADDRESS;
  }
}
