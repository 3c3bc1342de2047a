package io.faro.spark.driver;

import io.faro.client.ApplicationToken;
import io.faro.client.Blocking;
import io.faro.client.FaroException;
import io.faro.client.OutOfSpaceException;
import io.faro.spark.shuffle.FaroShuffleHandle;
import io.faro.spark.shuffle.FetchFailures;
import io.faro.spark.shuffle.TaskReport;
import io.faro.transport.proto.ErrorCode;
import io.faro.transport.rpc.RpcException;
import java.io.IOException;
import java.io.Serializable;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.apache.spark.SparkEnv;
import org.apache.spark.TaskContext;
import org.apache.spark.rpc.RpcTimeout;
import org.apache.spark.scheduler.MapStatus;
import org.apache.spark.util.RpcUtils;
import org.apache.spark.util.ThreadUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import scala.Option;
import scala.concurrent.ExecutionContext;
import scala.concurrent.duration.Duration;
import scala.reflect.ClassTag$;

/**
 * A task's reports about one shuffle to the {@link DriverEndpoint}. If the driver answers that the
 * shuffle has moved, the task ends with a fetch failure, so that its stage gets the new placement.
 */
public final class DriverClient {
  private static final Logger LOG = LoggerFactory.getLogger(DriverClient.class);
  private static final RpcTimeout REPLY_TIMEOUT =
      new RpcTimeout(Duration.create(5, TimeUnit.MINUTES), "Faro's driver reply timeout");

  /** {@link Blocking#await} checks every 100 ms, and a write is redirected within 5 s. */
  private static final long FIRST_STALL_REPORT_CHECK_COUNT = 50;

  /** Not the common pool, which the tasks' code may occupy. */
  private static final Executor TOKEN_EXECUTOR =
      ThreadUtils.newDaemonCachedThreadPool("faro-token", 1, 60);

  private final FaroShuffleHandle handle;
  private final TaskContext context;
  private long checkCount;
  private long nextReportCheckCount = FIRST_STALL_REPORT_CHECK_COUNT;

  public DriverClient(FaroShuffleHandle handle, TaskContext context) {
    this.handle = handle;
    this.context = context;
  }

  /** Asks the driver for its token, for tasks whose stage started before a key rotation. */
  public static CompletableFuture<ApplicationToken> fetchToken() {
    return CompletableFuture.supplyAsync(
            () -> askDriver(new DriverEndpoint.TokenRequest()), TOKEN_EXECUTOR)
        .thenCompose(reply -> reply)
        .thenApply(reply -> ApplicationToken.decode((byte[]) reply));
  }

  /** Returns when the driver has unregistered the lost map outputs, or cannot be reached. */
  public void reportLoss(long... attemptIds) {
    sendReport(
        new DriverEndpoint.LossReport(
            handle.shuffleId(),
            Arrays.stream(attemptIds).boxed().collect(Collectors.toSet()),
            context.stageId(),
            context.stageAttemptNumber(),
            TaskReport.listShuffleIds(context)));
  }

  /** Returns the sealed output that the task's map has lost, if it is in the task's placement. */
  public Optional<MapStatus> fetchLostOutput() throws IOException {
    CompletableFuture<Object> reply =
        askDriver(new DriverEndpoint.LostOutputRequest(handle.shuffleId(), context.partitionId()));
    Option<?> status = (Option<?>) Blocking.await(reply, context::killTaskIfInterrupted);
    return status.isEmpty()
        ? Optional.empty()
        : Optional.of((MapStatus) status.get()).filter(handle.getPlacement()::canRead);
  }

  public void reportReadFailure(FaroException failure) {
    reportFailure(failure, TaskProblem.READ_FAILED, failure);
  }

  /** Ignores a {@code failure} that the client did not cause. */
  public void reportWriteFailure(Exception failure) {
    Throwable cause = failure;
    while (cause != null && !(cause instanceof FaroException)) {
      cause = cause.getCause();
    }
    if (cause != null && context.fetchFailed().isEmpty()) {
      reportFailure(cause, TaskProblem.WRITE_FAILED, failure);
    }
  }

  /**
   * A writer's cancellation check. It reports a stall after 5, 10, 20 and so on seconds without
   * progress.
   */
  public void checkWriteWait() {
    context.killTaskIfInterrupted();
    if (++checkCount == nextReportCheckCount) {
      nextReportCheckCount *= 2;
      reportProblem(TaskProblem.WRITE_STALLED, "no server accepts the blocks", null);
    }
  }

  /** Called when the client has accepted bytes. A slow cluster is no reason to fall back. */
  public void recordWriteProgress() {
    checkCount = 0;
    nextReportCheckCount = FIRST_STALL_REPORT_CHECK_COUNT;
  }

  /** The message of {@code clientFailure} may become the reason of a fallback. */
  private void reportFailure(
      Throwable clientFailure, TaskProblem defaultProblem, Exception taskFailure) {
    reportProblem(
        classifyFailure(clientFailure, defaultProblem),
        String.valueOf(clientFailure.getMessage()),
        taskFailure);
  }

  private static TaskProblem classifyFailure(Throwable failure, TaskProblem defaultProblem) {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof OutOfSpaceException) {
        return TaskProblem.OUT_OF_SPACE;
      } else if (cause instanceof RpcException refusal
          && refusal.getCode() == ErrorCode.ERROR_CODE_APPLICATION_ENDED) {
        return TaskProblem.APPLICATION_ENDED;
      }
    }
    return defaultProblem;
  }

  private void reportProblem(TaskProblem problem, String description, @Nullable Throwable cause) {
    int shuffleId = handle.shuffleId();
    int version = handle.getPlacement().getVersion();
    if (sendReport(new DriverEndpoint.ProblemReport(shuffleId, version, problem, description))) {
      throw FetchFailures.failTask(
          shuffleId, -1, "Shuffle %d has moved: %s".formatted(shuffleId, description), cause);
    }
  }

  /** Returns the reply, or false if there is none. The next task attempt then reports again. */
  private boolean sendReport(Serializable report) {
    CompletableFuture<Object> reply = askDriver(report);
    try {
      return (Boolean) Blocking.await(reply, context::killTaskIfInterrupted);
    } catch (IOException e) {
      LOG.warn("Cannot report a problem of shuffle {} to the driver", handle.shuffleId(), e);
      return false;
    }
  }

  /** Blocks while it looks up the endpoint. */
  private static CompletableFuture<Object> askDriver(Serializable message) {
    SparkEnv env = SparkEnv.get();
    CompletableFuture<Object> reply = new CompletableFuture<>();
    RpcUtils.makeDriverRef(DriverEndpoint.NAME, env.conf(), env.rpcEnv())
        .ask(message, REPLY_TIMEOUT, ClassTag$.MODULE$.Object())
        .onComplete(
            result -> result.fold(reply::completeExceptionally, reply::complete),
            ExecutionContext.fromExecutor(Runnable::run));
    return reply;
  }
}
