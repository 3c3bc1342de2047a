package io.faro.cli.support;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;

/** Sends HTTP requests to a test's own nodes. */
public final class Http {
  private Http() {}

  /** Sends a GET request, with {@code bearerToken} unless it is empty. */
  public static HttpResponse<String> fetch(HttpClient client, String url, String bearerToken)
      throws IOException, InterruptedException {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(url))
            .version(HttpClient.Version.HTTP_1_1)
            .timeout(Duration.ofMinutes(1));
    if (!bearerToken.isEmpty()) {
      request.header("Authorization", "Bearer " + bearerToken.strip());
    }
    return client.send(request.build(), HttpResponse.BodyHandlers.ofString());
  }
}
