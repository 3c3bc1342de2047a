package io.faro.server;

import io.faro.server.drain.DrainController;
import io.faro.server.drain.DrainController.State;
import io.faro.server.repair.LastRepairedMapFile;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Performs the steps that a {@link DrainController} decides on. Confined to the control loop. */
final class DrainActions implements DrainController.Actions {
  // A stop waits this long for others. Each of them copes with being cut off.
  private static final Duration ADMITTED_PUSH_TIMEOUT = Duration.ofMillis(500);
  private static final Duration LAST_HEARTBEAT_TIMEOUT = Duration.ofMillis(500);
  private static final Duration MAP_SAVE_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration ACCEPTED_READ_TIMEOUT = Duration.ofSeconds(2);

  private final ServerComponents state;
  private final LastRepairedMapFile mapFile;
  private final Supplier<CompletableFuture<Void>> heartbeatSender;
  private final Runnable onExit;
  private long checkpointToken;

  DrainActions(
      ServerComponents state,
      LastRepairedMapFile mapFile,
      Supplier<CompletableFuture<Void>> heartbeatSender,
      Runnable onExit) {
    this.state = state;
    this.mapFile = mapFile;
    this.heartbeatSender = heartbeatSender;
    this.onExit = onExit;
  }

  @Override
  public void onChanged(State drainState) {
    state.setDrainState(drainState);
    var unused = heartbeatSender.get();
  }

  @Override
  public CompletableFuture<Void> flush(boolean exiting) {
    long stopToken = state.stopToken.use(exiting, state.storeEvents.getLossCount());
    checkpointToken = stopToken;
    return limitWait(state.handlers.pushes.getIdleFuture(), ADMITTED_PUSH_TIMEOUT)
        .thenCompose(ignored -> state.store.stop(stopToken));
  }

  @Override
  public void setEvacuating(boolean evacuating) {
    state.repair.setEvacuating(evacuating);
  }

  @Override
  public boolean isEvacuated() {
    return state.isEvacuated();
  }

  @Override
  public CompletableFuture<Void> resume() {
    state.stopToken.revoke();
    return heartbeatSender
        .get()
        .thenComposeAsync(ignored -> reportLosses(), state.loop)
        .thenComposeAsync(
            ignored ->
                state.stopToken.isReported() && state.storeEvents.isEveryLossReported()
                    ? state.store.resume()
                    : CompletableFuture.failedFuture(
                        new IllegalStateException(
                            "no coordinator has recorded the end of the drain")),
            state.loop);
  }

  @Override
  public void exit() {
    CompletableFuture<Void> responsesSent =
        limitWait(state.rpcServer.stopGracefully(), ACCEPTED_READ_TIMEOUT);
    CompletableFuture<Void> saved = saveLastRepairedMap();
    limitWait(heartbeatSender.get(), LAST_HEARTBEAT_TIMEOUT)
        .thenCompose(ignored -> saved)
        .thenCompose(ignored -> responsesSent)
        .thenCompose(ignored -> updateCheckpoint())
        .whenCompleteAsync((ignored, failure) -> onExit.run(), state.loop);
  }

  private CompletableFuture<Void> reportLosses() {
    return state.storeEvents.isEveryLossReported()
        ? CompletableFuture.completedFuture(null)
        : heartbeatSender.get();
  }

  /**
   * After an unreported loss it names no token, so that the next registration starts the repair.
   */
  private CompletableFuture<Void> updateCheckpoint() {
    long stopToken =
        state.storeEvents.isEveryLossReported() ? state.stopToken.get() : StopToken.NONE;
    return stopToken == checkpointToken
        ? CompletableFuture.completedFuture(null)
        : state.store.stop(stopToken);
  }

  private CompletableFuture<Void> saveLastRepairedMap() {
    long stopToken = state.stopToken.get();
    return limitWait(
        state.repair.stop().thenCompose(map -> mapFile.save(stopToken, map)), MAP_SAVE_TIMEOUT);
  }

  /** Returns a future that completes on the loop when {@code step} ends or its time is up. */
  private CompletableFuture<Void> limitWait(CompletableFuture<Void> step, Duration timeout) {
    CompletableFuture<Void> ended = new CompletableFuture<>();
    state.loop.schedule(timeout, () -> ended.complete(null));
    step.whenCompleteAsync((ignored, failure) -> ended.complete(null), state.loop);
    return ended;
  }
}
