package io.faro.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.faro.client.MapCommit;
import io.faro.core.Durability;
import io.faro.transport.proto.ErrorCode;
import io.faro.transport.proto.PushResponse;
import io.faro.transport.rpc.RpcException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class RedirectCreditTest extends ClientTestBase {
  @ParameterizedTest
  @EnumSource(Durability.class)
  void acquiresACreditForARedirectedSliceBeforeSlicesThatWereAlreadyQueued(Durability durability) {
    startCluster(3, durability);
    servers.forEach(RedirectCreditTest::grantOnlyRedirectedCredits);
    CompletableFuture<MapCommit> redirected = startAttempt(0, 100);
    createHandle(durability, List.of(List.of(2, 3, 1)));
    CompletableFuture<MapCommit> waiting = startAttempt(1, 100);
    scheduler.runFor(Duration.ofMillis(200));
    assertThat(listHolderIds()).isEmpty();

    getServer(1).drain();
    await(redirected, Duration.ofMillis(200));

    assertThat(listHolderIds()).contains(2);
    assertThat(waiting).isNotDone();
  }

  private static void grantOnlyRedirectedCredits(ScriptedServer server) {
    server.holdsCredits = true;
    server.grantsRedirectedCredits = true;
    server.pushHandler =
        request -> {
          if (request.getCreditId() == 0) {
            throw new RpcException(ErrorCode.ERROR_CODE_NO_CREDIT, "full");
          }
          return PushResponse.newBuilder().setCongested(true).build();
        };
  }
}
