package io.faro.coordinator.page;

import io.faro.transport.http.HttpRoute;
import io.faro.transport.http.HttpRoute.Response;
import io.faro.transport.proto.ClusterStatus;
import io.faro.transport.rpc.RpcException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** The HTTP resources of the status page. */
public final class PageRoutes {
  private static final String HTML_TYPE = "text/html; charset=utf-8";

  private PageRoutes() {}

  /** If {@code statusSource} fails, the response is a 503 whose page also refreshes itself. */
  public static HttpRoute createPageRoute(
      Supplier<CompletableFuture<ClusterStatus>> statusSource, Executor renderer) {
    return new HttpRoute(
        "/",
        true,
        () ->
            statusSource
                .get()
                .handleAsync(
                    (status, failure) ->
                        failure == null
                            ? new Response(200, HTML_TYPE, StatusPage.render(status))
                            : new Response(
                                503,
                                HTML_TYPE,
                                StatusPage.renderFailure(
                                    String.valueOf(RpcException.from(failure).getMessage()))),
                    renderer));
  }

  public static HttpRoute createScriptRoute() {
    return new HttpRoute(
        "/status.js",
        false,
        () ->
            CompletableFuture.completedFuture(
                new Response(200, "text/javascript; charset=utf-8", PageResources.SCRIPT)));
  }
}
