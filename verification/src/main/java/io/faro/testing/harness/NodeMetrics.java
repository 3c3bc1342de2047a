package io.faro.testing.harness;

import io.faro.cli.local.LocalCluster;
import io.faro.cli.local.LocalNode;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;

/** Reads a node's metrics as a monitoring system does. */
public final class NodeMetrics {
  private NodeMetrics() {}

  public static String fetchText(LocalCluster cluster, LocalNode node)
      throws IOException, InterruptedException {
    String token = Files.readString(cluster.getDirectory().getMonitorCredentialFile()).strip();
    HttpRequest request =
        HttpRequest.newBuilder(URI.create("http://" + node.getHttpAddress() + "/metrics"))
            .version(HttpClient.Version.HTTP_1_1)
            .header("Authorization", "Bearer " + token)
            .build();
    return HttpClient.newHttpClient().send(request, HttpResponse.BodyHandlers.ofString()).body();
  }

  /** Returns the value of the metric {@code name}, which has no labels. */
  public static double fetchValue(LocalCluster cluster, LocalNode node, String name)
      throws IOException, InterruptedException {
    return fetchText(cluster, node)
        .lines()
        .filter(line -> line.startsWith(name + " "))
        .mapToDouble(line -> Double.parseDouble(line.substring(name.length())))
        .findAny()
        .orElseThrow();
  }
}
