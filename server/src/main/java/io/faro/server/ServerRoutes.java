package io.faro.server;

import io.faro.core.runtime.Platform;
import io.faro.server.metrics.ServerMetrics;
import io.faro.transport.Display;
import io.faro.transport.http.HttpRoute;
import io.faro.transport.http.HttpRoute.Response;
import io.faro.transport.proto.ServerPhase;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The HTTP resources of a server. */
final class ServerRoutes {

  private final ShuffleServer server;
  private final Executor scrapeExecutor;

  /** Created by the first scrape, because loading its classes would delay the start. */
  private @Nullable ServerMetrics metrics;

  private ServerRoutes(ShuffleServer server, Platform platform) {
    this.server = server;
    this.scrapeExecutor = platform.newBlockingExecutor("metrics", 1);
  }

  static List<HttpRoute> create(ShuffleServer server, Platform platform) {
    ServerRoutes routes = new ServerRoutes(server, platform);
    return List.of(
        new HttpRoute("/health", false, () -> routes.reportPhase(phase -> true)),
        // A draining server must count against a Kubernetes disruption budget.
        new HttpRoute(
            "/ready", false, () -> routes.reportPhase(ServerPhase.SERVER_PHASE_SERVING::equals)),
        new HttpRoute("/metrics", true, routes::scrapeMetrics));
  }

  private CompletableFuture<Response> reportPhase(Predicate<ServerPhase> isSuccess) {
    return server
        .getStatus()
        .thenApply(
            status ->
                Response.ofText(
                    isSuccess.test(status.phase()) ? 200 : 503,
                    Display.formatEnum(status.phase()) + "\n"));
  }

  private CompletableFuture<Response> scrapeMetrics() {
    return server
        .getStatus()
        .thenApplyAsync(
            status -> {
              if (metrics == null) {
                metrics = new ServerMetrics(status);
              }
              return Response.ofMetrics(metrics.render(status));
            },
            scrapeExecutor);
  }
}
