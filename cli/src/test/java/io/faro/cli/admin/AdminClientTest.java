package io.faro.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.faro.core.Address;
import io.faro.core.runtime.SystemPlatform;
import io.faro.transport.Methods;
import io.faro.transport.auth.KeyRing;
import io.faro.transport.auth.Principal;
import io.faro.transport.auth.Role;
import io.faro.transport.net.NettyNetwork;
import io.faro.transport.net.Tls;
import io.faro.transport.proto.DiskRequest;
import io.faro.transport.proto.Empty;
import io.faro.transport.proto.ServerStatus;
import io.faro.transport.rpc.RpcServer;
import io.faro.transport.rpc.RpcService;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class AdminClientTest {
  @Test
  void callsNoOtherServerThatHasTheAddressAndTheKey() throws IOException {
    AtomicInteger drainCount = new AtomicInteger();
    RpcService service =
        new RpcService()
            .handle(
                Methods.DRAIN_DISK,
                call -> {
                  drainCount.incrementAndGet();
                  call.respond(Empty.getDefaultInstance());
                });
    try (SystemPlatform platform = new SystemPlatform();
        NettyNetwork network = new NettyNetwork(1, Tls.DISABLED)) {
      KeyRing keyRing = KeyRing.generate(platform.getRandom());
      RpcServer server = new RpcServer(platform, network, () -> keyRing, service);
      server.setClusterId("second");
      server.setIdentity(1, 5);
      Address address = server.listen(new Address("127.0.0.1", 0));
      try (AdminClient client =
          new AdminClient(
              List.of(address),
              () -> keyRing.issue(Principal.of(Role.ADMIN)),
              Tls.DISABLED,
              Duration.ofMinutes(1))) {
        assertThatThrownBy(() -> drainDisk(client, "first", address, 1))
            .hasMessageContaining("another cluster");
        assertThatThrownBy(() -> drainDisk(client, "second", address, 2))
            .hasMessageContaining("server id 1");
        drainDisk(client, "second", address, 1);
      } finally {
        server.close();
      }
    }

    assertThat(drainCount).hasValue(1);
  }

  private static void drainDisk(
      AdminClient client, String clusterId, Address address, int serverId) {
    ServerStatus server =
        ServerStatus.newBuilder().setAddress(address.toString()).setServerId(serverId).build();
    client.callServer(clusterId, server, Methods.DRAIN_DISK, DiskRequest.getDefaultInstance());
  }
}
