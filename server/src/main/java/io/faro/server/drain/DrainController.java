package io.faro.server.drain;

import io.faro.core.runtime.EventLoop;
import io.faro.core.runtime.Futures;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The state machine of a planned restart. It permits an exit only when every acknowledged block is
 * on a local disk or on peers. Confined to the control loop.
 */
public final class DrainController {
  private static final Logger LOG = LoggerFactory.getLogger(DrainController.class);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  public enum State {
    RUNNING,
    /** The split signal is out, and the buffer is being flushed or copied to peers. */
    DRAINING,
    /** Every block is safe. Reads continue. */
    DRAINED,
    RESUMING,
    EXITING
  }

  /** The effects of the transitions. Futures may complete on any thread. */
  public interface Actions {
    /** The state or the failure has changed. */
    void onChanged(State state);

    /**
     * Finishes the admitted pushes, flushes, and writes the checkpoint. With {@code exiting}, no
     * resume follows.
     */
    CompletableFuture<Void> flush(boolean exiting);

    /** Starts or stops copying every block to peers. */
    void setEvacuating(boolean evacuating);

    /** Returns whether the evacuation has copied every block. */
    boolean isEvacuated();

    CompletableFuture<Void> resume();

    void exit();
  }

  private final EventLoop loop;
  private final Actions actions;
  private State state = State.RUNNING;
  private boolean exitRequested;
  private boolean holdRequested;
  private boolean exitBlocked;
  private boolean stepInProgress;
  private String failure = "";

  public DrainController(EventLoop loop, Actions actions) {
    this.loop = loop;
    this.actions = actions;
  }

  /** Drains and exits. It cannot be withdrawn. */
  public void requestExit() {
    exitRequested = true;
    advanceState();
  }

  /** Drains and keeps serving reads while {@code hold} is set, and resumes when it is cleared. */
  public void setHold(boolean hold) {
    holdRequested = hold;
    advanceState();
  }

  /** While {@code blocked} is set, a requested exit waits after the flush. Reads continue. */
  public void setExitBlocked(boolean blocked) {
    exitBlocked = blocked;
    advanceState();
  }

  public boolean isExitBlocked() {
    return exitBlocked;
  }

  public boolean isExitRequested() {
    return exitRequested;
  }

  public State getState() {
    return state;
  }

  /** Returns why the last flush or resume failed; empty after a success. */
  public String getFailure() {
    return failure;
  }

  private void advanceState() {
    if (stepInProgress || state == State.EXITING) {
      return;
    }
    if (!exitRequested && !holdRequested) {
      if (state != State.RUNNING) {
        resume();
      }
    } else if (state != State.DRAINED) {
      flush();
    } else if (exitRequested && !exitBlocked) {
      enterState(State.EXITING);
      actions.exit();
    }
  }

  private void flush() {
    stepInProgress = true;
    enterState(State.DRAINING);
    actions
        .flush(exitRequested)
        .whenCompleteAsync(
            (ignored, flushFailure) -> {
              if (flushFailure == null) {
                actions.setEvacuating(false);
                finishStep(State.DRAINED);
              } else if (actions.isEvacuated()) {
                LOG.warn("The flush still fails, and every block is now on peers");
                finishStep(State.DRAINED);
              } else {
                actions.setEvacuating(true);
                retryStep(
                    "cannot flush, copying to peers: " + Futures.describeFailure(flushFailure));
              }
            },
            loop);
  }

  private void resume() {
    stepInProgress = true;
    enterState(State.RESUMING);
    actions.setEvacuating(false);
    actions
        .resume()
        .whenCompleteAsync(
            (ignored, resumeFailure) -> {
              if (resumeFailure == null) {
                finishStep(State.RUNNING);
              } else {
                retryStep("cannot resume: " + Futures.describeFailure(resumeFailure));
              }
            },
            loop);
  }

  private void finishStep(State reachedState) {
    stepInProgress = false;
    failure = "";
    enterState(reachedState);
    advanceState();
  }

  private void retryStep(String reason) {
    if (!reason.equals(failure)) {
      LOG.error("Staying up and retrying: {}", reason);
      failure = reason;
      actions.onChanged(state);
    }
    loop.schedule(
        RETRY_DELAY,
        () -> {
          stepInProgress = false;
          advanceState();
        });
  }

  private void enterState(State newState) {
    if (state != newState) {
      LOG.info("Drain state: {}", newState);
      state = newState;
      actions.onChanged(state);
    }
  }
}
