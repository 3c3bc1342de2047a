package io.faro.transport.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.faro.core.Address;
import io.faro.transport.auth.KeyRing;
import io.faro.transport.auth.Principal;
import io.faro.transport.auth.Role;
import io.faro.transport.http.HttpRoute.Response;
import io.faro.transport.net.NettyNetwork;
import io.faro.transport.net.Tls;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class HttpEndpointTest {
  private final KeyRing keyRing = KeyRing.generate(new Random(1));
  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  @Test
  void servesAuthenticatedRoutesOnlyToMonitorsAndAdmins() throws Exception {
    List<HttpRoute> routes =
        List.of(
            new HttpRoute("/health", false, () -> completedFuture(Response.ofText(200, "ok"))),
            new HttpRoute("/metrics", true, () -> completedFuture(Response.ofText(200, "m 1"))));
    try (NettyNetwork network = new NettyNetwork(1, Tls.DISABLED)) {
      String base =
          "http://"
              + HttpEndpoint.listen(network, new Address("127.0.0.1", 0), () -> keyRing, routes)
                  .getAddress();
      String metrics = base + "/metrics";
      String monitor = keyRing.issue(Principal.of(Role.MONITOR)).encode();
      String admin = "user:" + keyRing.issue(Principal.of(Role.ADMIN)).encode();
      String foreign = KeyRing.generate(new Random(2)).issue(Principal.of(Role.ADMIN)).encode();
      String application = keyRing.issue(Principal.ofApplication(1)).encode();

      assertThat(getStatus(base + "/health", "")).isEqualTo(200);
      assertThat(getStatus(base + "/other", "")).isEqualTo(404);
      assertThat(getStatus(metrics, "Bearer " + monitor)).isEqualTo(200);
      assertThat(
              getStatus(
                  metrics, "Basic " + Base64.getEncoder().encodeToString(admin.getBytes(UTF_8))))
          .isEqualTo(200);
      for (String refused : List.of("", "Basic !", "Bearer " + foreign, "Bearer " + application)) {
        assertThat(getStatus(metrics, refused)).isEqualTo(401);
      }
    }
  }

  @Test
  void closesTheOldestOfTooManyConnections() throws Exception {
    List<HttpRoute> routes =
        List.of(new HttpRoute("/health", false, () -> completedFuture(Response.ofText(200, "ok"))));
    List<Socket> sockets = new ArrayList<>();
    try (NettyNetwork network = new NettyNetwork(1, Tls.DISABLED)) {
      Address address =
          HttpEndpoint.listen(network, new Address("127.0.0.1", 0), () -> keyRing, routes)
              .getAddress();

      for (int count = 0; count < 300; count++) {
        sockets.add(new Socket(InetAddress.getLoopbackAddress(), address.port()));
      }

      // The connection's own timeout is 30 s.
      sockets.get(0).setSoTimeout(20_000);
      assertThat(sockets.get(0).getInputStream().read()).isEqualTo(-1);
      assertThat(getStatus("http://" + address + "/health", "")).isEqualTo(200);
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  private int getStatus(String url, String authorization) throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(url)).header("Authorization", authorization).build();
    return client.send(request, BodyHandlers.discarding()).statusCode();
  }
}
