package io.faro.server.drain;

import io.faro.core.Successor;
import io.faro.core.Successor.State;
import io.faro.core.Successor.Status;
import io.faro.core.runtime.EventLoop;
import io.faro.core.runtime.Platform;
import io.faro.transport.proto.SuccessorState;
import io.faro.transport.proto.SuccessorStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a warm successor while the coordinator orders one, and follows it through the handover. See
 * journal/process-overlap.md. Confined to the control loop.
 */
public final class SuccessorController {
  private static final Logger LOG = LoggerFactory.getLogger(SuccessorController.class);
  private static final int MAX_START_COUNT = 3;
  private static final Duration START_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration HANDOVER_POLL_INTERVAL = Duration.ofMillis(10);

  private interface Request {
    Status send(Successor successor) throws IOException;
  }

  private final @Nullable Successor successor;
  private final Platform platform;
  private final EventLoop loop;
  private final Executor executor;
  private final Runnable onChanged;

  /** Null without an order, and empty for this version. */
  private @Nullable String targetVersion;

  private Status status = new Status(State.UNAVAILABLE);
  private boolean orderFrozen;
  private int startCount;
  private long startNanos;

  /** Rises with each request, which invalidates the answers to earlier ones. */
  private long requestNumber;

  /** Present once the successor has been granted the ownership. */
  private @Nullable CompletableFuture<Boolean> handover;

  /** {@code successor} is null if this process cannot have one. */
  public SuccessorController(
      @Nullable Successor successor, Platform platform, EventLoop loop, Runnable onChanged) {
    this.successor = successor;
    this.platform = platform;
    this.loop = loop;
    this.executor = platform.newBlockingExecutor("successor", 1);
    this.onChanged = onChanged;
  }

  /** Ignores later orders, because the exit has begun. */
  public void freezeOrder() {
    orderFrozen = true;
  }

  /** Sets the ordered version: empty for this one, and null to end the successor. */
  public void setOrder(@Nullable String version) {
    if (successor == null || orderFrozen || Objects.equals(version, targetVersion)) {
      return;
    }
    targetVersion = version;
    startCount = 0;
    if (version != null) {
      startProcess(version);
    } else {
      cancelProcess(new Status(State.UNAVAILABLE));
    }
  }

  public SuccessorStatus getStatus() {
    if (targetVersion == null) {
      return successor == null
          ? SuccessorStatus.getDefaultInstance()
          : SuccessorStatus.newBuilder().setState(SuccessorState.SUCCESSOR_STATE_IDLE).build();
    }
    return SuccessorStatus.newBuilder()
        .setTargetVersion(targetVersion)
        .setFailure(status.failure())
        .setState(
            switch (status.state()) {
              case UNAVAILABLE -> SuccessorState.SUCCESSOR_STATE_UNAVAILABLE;
              case STARTING -> SuccessorState.SUCCESSOR_STATE_STARTING;
              case READY, LISTENING -> SuccessorState.SUCCESSOR_STATE_READY;
              case FAILED -> SuccessorState.SUCCESSOR_STATE_FAILED;
            })
        .build();
  }

  /** Returns whether the next restart will probably leave no gap in reads. */
  public boolean isOverlapExpected() {
    return status.state() != State.UNAVAILABLE && status.state() != State.FAILED;
  }

  public boolean isReady(String version) {
    return status.state() == State.READY && version.equals(targetVersion);
  }

  /**
   * Gives the ownership to the successor. The result is true when it answers reads, and false if it
   * has failed. The caller bounds the wait.
   */
  public CompletableFuture<Boolean> handOver() {
    if (status.state() != State.READY) {
      return CompletableFuture.completedFuture(false);
    }
    CompletableFuture<Boolean> finished = new CompletableFuture<>();
    handover = finished;
    sendRequest(
        process -> {
          process.grantOwnership();
          return process.getStatus();
        });
    return finished;
  }

  private void startProcess(String version) {
    startCount++;
    startNanos = platform.getNanoTime();
    setStatus(new Status(State.STARTING));
    sendRequest(
        process -> {
          process.start(version);
          return process.getStatus();
        });
  }

  private void cancelProcess(Status finalStatus) {
    setStatus(finalStatus);
    sendRequest(
        process -> {
          process.cancel();
          return finalStatus;
        });
  }

  private void sendRequest(Request request) {
    long number = ++requestNumber;
    executor.execute(
        () -> {
          Status result = callSuccessor(request);
          loop.execute(
              () -> {
                if (number == requestNumber) {
                  advanceState(result);
                }
              });
        });
  }

  /** The version is not at fault if the state directory fails, so the restart only has a gap. */
  private Status callSuccessor(Request request) {
    try {
      return request.send(Objects.requireNonNull(successor));
    } catch (IOException e) {
      LOG.warn("Cannot reach the successor: {}", e.toString());
      return new Status(State.UNAVAILABLE);
    }
  }

  private void advanceState(Status result) {
    boolean timedOut = platform.getNanoTime() - startNanos > START_TIMEOUT.toNanos();
    if (handover != null) {
      if (result.state() == State.READY) {
        schedulePoll(HANDOVER_POLL_INTERVAL);
      } else {
        LOG.info("Exiting; the successor is {} {}", result.state(), result.failure());
        handover.complete(result.state() == State.LISTENING);
      }
    } else if (targetVersion == null || !isOverlapExpected()) {
      return;
    } else if (result.state() == State.FAILED && startCount < MAX_START_COUNT && !orderFrozen) {
      LOG.warn("Starting another successor: {}", result.failure());
      startProcess(targetVersion);
    } else if (result.state() == State.STARTING && timedOut) {
      cancelProcess(
          new Status(State.FAILED, "it was not ready after " + START_TIMEOUT.toSeconds() + " s"));
    } else if (result.state() == State.FAILED || result.state() == State.UNAVAILABLE) {
      cancelProcess(result);
    } else {
      setStatus(result);
      schedulePoll(POLL_INTERVAL);
    }
  }

  private void schedulePoll(Duration delay) {
    long number = requestNumber;
    loop.schedule(
        delay,
        () -> {
          if (number == requestNumber) {
            sendRequest(Successor::getStatus);
          }
        });
  }

  private void setStatus(Status newStatus) {
    if (!newStatus.equals(status)) {
      status = newStatus;
      LOG.info("Successor: {} {}", status.state(), status.failure());
      onChanged.run();
    }
  }
}
