package io.faro.server.request;

import io.faro.core.FeatureLevel;
import io.faro.core.Version;
import io.faro.transport.proto.ErrorCode;
import io.faro.transport.proto.LocateRequest;
import io.faro.transport.proto.PushRequest;
import io.faro.transport.rpc.Call;
import io.faro.transport.rpc.RpcException;

/**
 * Refuses clients before 0.2.1, which can leave a block with one copy and report a false loss.
 * Their handshake equals that of 0.2.1, so they are recognized by the fields that 0.2.1 always
 * sets.
 */
final class ClientVersionCheck {
  private ClientVersionCheck() {}

  /** Throws if an application's {@code call} is from such a client, which does not retry it. */
  static void checkClient(Call<?, ?> call) {
    if (call.getSession().getFeatureLevel() == FeatureLevel.V0_2_1 && lacksFields(call)) {
      throw new RpcException(
          ErrorCode.ERROR_CODE_PERMISSION_DENIED,
          "this client is older than 0.2.1, which servers of version %s require; upgrade the client library or Spark plugin to 0.2.1 or later"
              .formatted(Version.CURRENT));
    }
  }

  private static boolean lacksFields(Call<?, ?> call) {
    if (call.getRequest() instanceof PushRequest push) {
      // A sync push has no failure hash in any version.
      return !push.getSync()
          && push.getSlicesCount() > 0
          && push.getSlices(0).getFailureHash() == 0;
    }
    return call.getRequest() instanceof LocateRequest locate && !locate.getAwaitsFormerMembers();
  }
}
