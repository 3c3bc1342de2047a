package io.faro.transport.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.faro.core.Address;
import io.faro.transport.auth.Credential;
import io.faro.transport.auth.KeyRing;
import io.faro.transport.auth.Role;
import io.faro.transport.http.HttpRoute.Response;
import io.faro.transport.net.ConnectionLimit;
import io.faro.transport.net.NettyNetwork;
import io.faro.transport.net.Network;
import io.faro.transport.rpc.RpcException;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.io.IOException;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Serves {@link HttpRoute}s, one request for each connection, with TLS if the network has it. A
 * credential is a bearer token, or the password of basic authentication with any user name.
 */
public final class HttpEndpoint extends SimpleChannelInboundHandler<HttpObject> {
  private static final int CONNECTION_TIMEOUT_SECONDS = 30;
  private static final int MAX_CONNECTIONS = 256;

  /** Pages may have inline styles and images. Scripts and their requests must be of this origin. */
  private static final String CONTENT_SECURITY_POLICY =
      "default-src 'none'; script-src 'self'; connect-src 'self';"
          + " style-src 'unsafe-inline'; img-src data:; frame-ancestors 'none'";

  private final Supplier<KeyRing> keyRing;
  private final List<HttpRoute> routes;
  private boolean requestReceived;

  private HttpEndpoint(Supplier<KeyRing> keyRing, List<HttpRoute> routes) {
    this.keyRing = keyRing;
    this.routes = routes;
  }

  public static Network.Listener listen(
      NettyNetwork network, Address address, Supplier<KeyRing> keyRing, List<HttpRoute> routes)
      throws IOException {
    ConnectionLimit limit = new ConnectionLimit(MAX_CONNECTIONS);
    return network.bind(
        address,
        channel -> {
          Future<?> timeout =
              channel
                  .eventLoop()
                  .schedule(() -> channel.close(), CONNECTION_TIMEOUT_SECONDS, TimeUnit.SECONDS);
          Runnable stopCounting = limit.add(channel::close);
          channel
              .closeFuture()
              .addListener(
                  future -> {
                    timeout.cancel(false);
                    stopCounting.run();
                  });
          channel.pipeline().addLast(new HttpServerCodec(), new HttpEndpoint(keyRing, routes));
        });
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
    if (message instanceof HttpRequest request && !requestReceived) {
      requestReceived = true;
      CompletableFuture.completedFuture(request)
          .thenCompose(this::routeRequest)
          .exceptionally(e -> Response.ofText(503, RpcException.from(e).getMessage() + "\n"))
          .thenAccept(response -> sendResponse(context.channel(), response));
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    context.close();
  }

  private CompletableFuture<Response> routeRequest(HttpRequest request) {
    if (request.decoderResult().isFailure()) {
      return newErrorResponse(400, "malformed or oversized request");
    }
    String path = new QueryStringDecoder(request.uri()).rawPath();
    HttpRoute route = routes.stream().filter(r -> r.path().equals(path)).findFirst().orElse(null);
    if (route == null) {
      return newErrorResponse(
          404, "the paths are " + routes.stream().map(HttpRoute::path).toList());
    }
    if (route.authenticated()
        && !isAuthorized(request.headers().get(HttpHeaderNames.AUTHORIZATION, ""))) {
      return newErrorResponse(401, "a monitor or admin credential is required");
    }
    if (!request.method().equals(HttpMethod.GET) && !request.method().equals(HttpMethod.HEAD)) {
      return newErrorResponse(405, "only GET and HEAD are supported");
    }
    return route.handler().get();
  }

  private boolean isAuthorized(String authorization) {
    String value = authorization.substring(authorization.indexOf(' ') + 1).strip();
    try {
      if (authorization.regionMatches(true, 0, "Basic ", 0, 6)) {
        String userAndPassword = new String(Base64.getDecoder().decode(value), UTF_8);
        value = userAndPassword.substring(userAndPassword.indexOf(':') + 1);
      }
      Credential credential = Credential.decode(value);
      Role role = credential.getPrincipal().role();
      return (role == Role.MONITOR || role == Role.ADMIN) && keyRing.get().accepts(credential);
    } catch (IllegalArgumentException e) {
      return false;
    }
  }

  private static CompletableFuture<Response> newErrorResponse(int status, String message) {
    return CompletableFuture.completedFuture(Response.ofText(status, message + "\n"));
  }

  private static void sendResponse(Channel channel, Response response) {
    FullHttpResponse message =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1,
            HttpResponseStatus.valueOf(response.status()),
            Unpooled.wrappedBuffer(response.body().getBytes(UTF_8)));
    message
        .headers()
        .set(HttpHeaderNames.CONTENT_TYPE, response.contentType())
        .setInt(HttpHeaderNames.CONTENT_LENGTH, message.content().readableBytes())
        .set(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE)
        .set(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE)
        .set(HttpHeaderNames.CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY)
        .set("x-content-type-options", "nosniff");
    if (response.status() == 401) {
      message.headers().set(HttpHeaderNames.WWW_AUTHENTICATE, "Basic realm=\"Faro\"");
    }
    channel.writeAndFlush(message).addListener(ChannelFutureListener.CLOSE);
  }
}
