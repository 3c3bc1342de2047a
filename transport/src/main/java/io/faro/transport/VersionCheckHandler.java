package io.faro.transport;

import io.faro.core.NodeLifecycle;
import io.faro.core.runtime.Futures;
import io.faro.core.runtime.Platform;
import io.faro.transport.proto.Empty;
import io.faro.transport.proto.ErrorCode;
import io.faro.transport.rpc.RpcException;
import io.faro.transport.rpc.RpcService;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Serves {@link Methods#CHECK_VERSION} on a server or coordinator. */
public final class VersionCheckHandler {
  private VersionCheckHandler() {}

  /** Adds the procedure to {@code service}. The leader sends one request at a time. */
  public static void register(RpcService service, Platform platform, NodeLifecycle lifecycle) {
    Executor executor = platform.newBlockingExecutor("version-check", 1);
    service.handle(
        Methods.CHECK_VERSION,
        call ->
            call.completeWith(
                CompletableFuture.supplyAsync(
                    () -> checkVersion(lifecycle, call.getRequest().getVersion()), executor)));
  }

  private static Empty checkVersion(NodeLifecycle lifecycle, String version) {
    try {
      lifecycle.checkVersion(version);
      return Empty.getDefaultInstance();
    } catch (IOException e) {
      throw new RpcException(ErrorCode.ERROR_CODE_FAILED_PRECONDITION, Futures.describeFailure(e));
    }
  }
}
