package io.faro.testing.simulation;

import io.faro.core.Predecessor;
import io.faro.core.Successor;
import io.faro.testing.support.Scheduler;
import io.faro.testing.support.SimulatedProcess;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A model of the supervisor's handover files, for one predecessor. The warm-up only takes time. */
final class SimulatedSuccessor implements Successor {
  private static final Duration WARM_UP_DURATION = Duration.ofSeconds(2);
  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(10);

  private final Scheduler scheduler;
  private final SimulatedProcess predecessor;
  private final Consumer<String> stepListener;
  private final BiFunction<String, Predecessor, SimulatedProcess> starter;
  private State state = State.UNAVAILABLE;
  private String targetVersion = "";
  private long readyNanos;
  private @Nullable SimulatedProcess process;

  /** {@code starter} starts a server of a version, which may be empty. */
  SimulatedSuccessor(
      Scheduler scheduler,
      SimulatedProcess predecessor,
      Consumer<String> stepListener,
      BiFunction<String, Predecessor, SimulatedProcess> starter) {
    this.scheduler = scheduler;
    this.predecessor = predecessor;
    this.stepListener = stepListener;
    this.starter = starter;
  }

  /** Returns the process once it has the ownership. */
  @Nullable SimulatedProcess getProcess() {
    return process;
  }

  void kill() {
    state = State.FAILED;
    if (process != null) {
      process.close();
    }
  }

  @Override
  public void start(String version) {
    state = State.STARTING;
    targetVersion = version;
    readyNanos = scheduler.getNanoTime() + WARM_UP_DURATION.toNanos();
    stepListener.accept("startSuccessor");
  }

  @Override
  public void cancel() {
    state = State.UNAVAILABLE;
  }

  @Override
  public Status getStatus() {
    if (state == State.STARTING && scheduler.getNanoTime() >= readyNanos) {
      state = State.READY;
      stepListener.accept("reportReadiness");
    }
    return state == State.FAILED || (process != null && !process.isAlive())
        ? new Status(State.FAILED, "it has exited")
        : new Status(state);
  }

  @Override
  public void grantOwnership() {
    stepListener.accept("grantOwnership");
    if (state == State.READY) {
      process = starter.apply(targetVersion, this::requestExit);
    }
  }

  private CompletableFuture<Void> requestExit() {
    CompletableFuture<Void> exited = new CompletableFuture<>();
    state = State.LISTENING;
    predecessor.addExitListener(() -> exited.complete(null));
    if (!predecessor.isAlive()) {
      exited.complete(null);
    }
    scheduler.schedule(EXIT_TIMEOUT, predecessor::close);
    // As a task of its own, because the listener ends the caller if the predecessor is dead.
    scheduler.schedule(
        Duration.ZERO,
        () -> {
          if (predecessor.isAlive()) {
            predecessor.newEventLoop("step").execute(() -> stepListener.accept("closePort"));
          }
        });
    return exited;
  }
}
