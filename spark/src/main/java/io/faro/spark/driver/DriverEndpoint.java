package io.faro.spark.driver;

import java.io.Serializable;
import java.util.Set;
import org.apache.spark.rpc.IsolatedThreadSafeRpcEndpoint;
import org.apache.spark.rpc.RpcCallContext;
import org.apache.spark.rpc.RpcEnv;
import org.apache.spark.scheduler.MapStatus;
import scala.Option;
import scala.PartialFunction;
import scala.runtime.AbstractPartialFunction;
import scala.runtime.BoxedUnit;

/** Handles the reports of every {@link DriverClient} on one thread, which waits for no search. */
final class DriverEndpoint implements IsolatedThreadSafeRpcEndpoint {
  static final String NAME = "FaroDriverEndpoint";

  /** {@code stageShuffleIds} are the shuffles that the reporting stage reads or writes. */
  record LossReport(
      int shuffleId,
      Set<Long> attemptIds,
      int stageId,
      int stageAttempt,
      Set<Integer> stageShuffleIds)
      implements Serializable {}

  /** The reply is whether the placement is obsolete. */
  record ProblemReport(int shuffleId, int placementVersion, TaskProblem problem, String description)
      implements Serializable {}

  /**
   * The reply is an {@link Option} of the status that {@link SealedOutputs#pinLostOutput} gives.
   */
  record LostOutputRequest(int shuffleId, int mapIndex) implements Serializable {}

  /** The reply is the encoded {@link io.faro.client.ApplicationToken}. */
  record TokenRequest() implements Serializable {}

  private final RpcEnv rpcEnv;
  private final ClusterSession cluster;
  private final ShuffleRegistry shuffles;
  private final LossRecovery recovery;

  DriverEndpoint(
      RpcEnv rpcEnv, ClusterSession cluster, ShuffleRegistry shuffles, LossRecovery recovery) {
    this.rpcEnv = rpcEnv;
    this.cluster = cluster;
    this.shuffles = shuffles;
    this.recovery = recovery;
  }

  @Override
  public RpcEnv rpcEnv() {
    return rpcEnv;
  }

  @Override
  public PartialFunction<Object, BoxedUnit> receiveAndReply(RpcCallContext call) {
    return new AbstractPartialFunction<>() {
      @Override
      public boolean isDefinedAt(Object message) {
        return message instanceof LossReport
            || message instanceof ProblemReport
            || message instanceof LostOutputRequest
            || message instanceof TokenRequest;
      }

      @Override
      public BoxedUnit apply(Object message) {
        if (message instanceof LossReport loss) {
          recovery.unregisterLostMaps(loss).thenRun(() -> call.reply(true));
        } else if (message instanceof LostOutputRequest request) {
          call.reply(pinLostOutput(request));
        } else if (message instanceof TokenRequest) {
          cluster
              .renewToken()
              .whenComplete(
                  (token, failure) -> {
                    if (failure == null) {
                      call.reply(token);
                    } else {
                      call.sendFailure(failure);
                    }
                  });
        } else {
          call.reply(handleProblem((ProblemReport) message));
        }
        return BoxedUnit.UNIT;
      }
    };
  }

  private Option<MapStatus> pinLostOutput(LostOutputRequest request) {
    return Option.apply(
        shuffles
            .findShuffle(request.shuffleId())
            .map(shuffle -> shuffle.pinLostOutput(request.mapIndex()))
            .orElse(null));
  }

  private boolean handleProblem(ProblemReport report) {
    return shuffles
        .findShuffle(report.shuffleId())
        .map(DriverShuffle::getPlacer)
        .map(
            placer ->
                placer.handleProblem(
                    report.placementVersion(), report.problem(), report.description()))
        .orElse(false);
  }
}
