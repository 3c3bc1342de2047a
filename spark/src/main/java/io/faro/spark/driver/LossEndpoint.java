package io.faro.spark.driver;

import io.faro.client.Blocking;
import io.faro.client.MissingDataException;
import io.faro.spark.shuffle.ReadDigest;
import java.io.IOException;
import java.io.Serializable;
import java.util.Arrays;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.apache.spark.SparkEnv;
import org.apache.spark.TaskContext;
import org.apache.spark.rpc.IsolatedThreadSafeRpcEndpoint;
import org.apache.spark.rpc.RpcCallContext;
import org.apache.spark.rpc.RpcEnv;
import org.apache.spark.rpc.RpcTimeout;
import org.apache.spark.util.RpcUtils;
import scala.PartialFunction;
import scala.concurrent.ExecutionContext;
import scala.concurrent.duration.Duration;
import scala.reflect.ClassTag$;
import scala.runtime.AbstractPartialFunction;
import scala.runtime.BoxedUnit;

/** Carries the readers' loss reports to the driver, which handles them on one dedicated thread. */
public final class LossEndpoint implements IsolatedThreadSafeRpcEndpoint {
  private static final String NAME = "FaroLossEndpoint";
  private static final RpcTimeout REPLY_TIMEOUT =
      new RpcTimeout(Duration.create(5, TimeUnit.MINUTES), "Faro's loss report timeout");

  private record LossReport(int shuffleId, Set<Long> attemptIds, Set<Integer> stageShuffleIds)
      implements Serializable {}

  private final RpcEnv rpcEnv;
  private final LossRecovery recovery;

  private LossEndpoint(RpcEnv rpcEnv, LossRecovery recovery) {
    this.rpcEnv = rpcEnv;
    this.recovery = recovery;
  }

  static void start(RpcEnv rpcEnv, LossRecovery recovery) {
    rpcEnv.setupEndpoint(NAME, new LossEndpoint(rpcEnv, recovery));
  }

  /** On an executor: returns when the driver has unregistered the lost map outputs. */
  public static void reportLoss(MissingDataException loss, TaskContext context) throws IOException {
    SparkEnv env = SparkEnv.get();
    LossReport report =
        new LossReport(
            loss.getShuffleId(),
            Arrays.stream(loss.getAttemptIds()).boxed().collect(Collectors.toSet()),
            ReadDigest.listShuffleIds(context));
    CompletableFuture<Object> reply = new CompletableFuture<>();
    RpcUtils.makeDriverRef(NAME, env.conf(), env.rpcEnv())
        .ask(report, REPLY_TIMEOUT, ClassTag$.MODULE$.Object())
        .onComplete(
            result -> result.fold(reply::completeExceptionally, reply::complete),
            ExecutionContext.fromExecutor(Runnable::run));
    Blocking.await(reply, context::killTaskIfInterrupted);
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
        return message instanceof LossReport;
      }

      @Override
      public BoxedUnit apply(Object message) {
        LossReport report = (LossReport) message;
        recovery.unregisterLostMaps(
            report.shuffleId(), report.attemptIds(), report.stageShuffleIds());
        call.reply(true);
        return BoxedUnit.UNIT;
      }
    };
  }
}
