package io.faro.cli.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.faro.core.Address;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import org.junit.jupiter.api.Test;

class PortReservationsTest {
  @Test
  void avoidsTheEphemeralRangeUnlessItCoversEveryPort() {
    assertThat(PortReservations.listPorts("10242\t65534")).containsExactly(10_240, 10_241, 65_535);
    assertThat(PortReservations.listPorts("1024\t65535")).startsWith(10_240).endsWith(65_535);
  }

  @Test
  void excludesOtherLaunchersButNotTheNode() throws IOException {
    try (PortReservations first = new PortReservations();
        PortReservations second = new PortReservations()) {
      Address address = first.reserveAddress();

      assertThatThrownBy(() -> second.reserve(address)).hasMessageContaining(address.toString());
      new ServerSocket(address.port(), 1, InetAddress.getLoopbackAddress()).close();
    }
  }

  @Test
  void refusesPortOfUnrelatedListener() throws IOException {
    try (PortReservations ports = new PortReservations();
        ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      Address address = new Address("127.0.0.1", listener.getLocalPort());

      assertThatThrownBy(() -> ports.reserve(address)).hasMessageContaining("in use");
    }
  }
}
