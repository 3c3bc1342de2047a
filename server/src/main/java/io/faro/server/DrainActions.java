package io.faro.server;

import io.faro.server.drain.DrainController;
import io.faro.server.drain.DrainController.State;
import io.faro.transport.Methods;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Performs the steps that a {@link DrainController} decides on. Confined to the control loop. */
final class DrainActions implements DrainController.Actions {
  // A stop waits this long for others. Each of them copes with being cut off.
  private static final Duration ADMITTED_PUSH_TIMEOUT = Duration.ofMillis(500);
  private static final Duration LAST_HEARTBEAT_TIMEOUT = Duration.ofMillis(500);
  private static final Duration MAP_SAVE_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration ACCEPTED_READ_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration HANDOVER_TIMEOUT = Duration.ofSeconds(60);

  // The time for which connections stay in use after the successor has opened its port.
  private static final Duration MIN_RECONNECT_TIME = Duration.ofMillis(200);
  private static final Duration HANDSHAKE_TIME = Duration.ofNanos(200_000);
  private static final Duration MAX_RECONNECT_TIME = Duration.ofSeconds(2);

  private final ServerComponents state;
  private final Supplier<CompletableFuture<Void>> heartbeatSender;
  private final BooleanSupplier handoverDecision;
  private final Runnable onExit;
  private boolean handingOver;
  private long checkpointToken;

  DrainActions(
      ServerComponents state,
      Supplier<CompletableFuture<Void>> heartbeatSender,
      BooleanSupplier handoverDecision,
      Runnable onExit) {
    this.state = state;
    this.handoverDecision = handoverDecision;
    this.heartbeatSender = heartbeatSender;
    this.onExit = onExit;
  }

  @Override
  public void onChanged(State drainState) {
    if (drainState == State.EXITING) {
      state.successor.freezeOrder();
      handingOver = handoverDecision.getAsBoolean();
      state.setHandingOver(handingOver);
    }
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
    if (handingOver) {
      handOverAndExit();
      return;
    }
    CompletableFuture<Void> responsesSent =
        limitWait(state.rpcServer.stopGracefully(), ACCEPTED_READ_TIMEOUT);
    CompletableFuture<Void> saved = saveLastRepairedMap();
    limitWait(heartbeatSender.get(), LAST_HEARTBEAT_TIMEOUT)
        .thenCompose(ignored -> saved)
        .thenCompose(ignored -> responsesSent)
        .thenCompose(ignored -> updateCheckpoint())
        .whenCompleteAsync((ignored, failure) -> onExit.run(), state.loop);
  }

  /** Reads continue throughout. After a failure, the exit lets the supervisor start afresh. */
  private void handOverAndExit() {
    CompletableFuture<Void> saved = saveLastRepairedMap();
    CompletableFuture<Void> redirected =
        limitWait(reportLosses(), LAST_HEARTBEAT_TIMEOUT)
            .thenCompose(ignored -> saved)
            .thenCompose(ignored -> updateCheckpoint())
            .thenComposeAsync(ignored -> releaseOwnership(), state.loop)
            .thenComposeAsync(ignored -> state.successor.handOver(), state.loop)
            .thenCompose(
                listening ->
                    listening ? redirectClients() : CompletableFuture.completedFuture(null));
    limitWait(redirected, HANDOVER_TIMEOUT)
        .thenCompose(
            ignored -> {
              state.setHandingOver(false);
              state.updatePhase();
              return CompletableFuture.allOf(
                  limitWait(state.rpcServer.stopGracefully(), ACCEPTED_READ_TIMEOUT),
                  limitWait(heartbeatSender.get(), LAST_HEARTBEAT_TIMEOUT));
            })
        .whenCompleteAsync((ignored, failure) -> onExit.run(), state.loop);
  }

  private CompletableFuture<Void> releaseOwnership() {
    state.store.setOverlapping(true);
    state.overlap.portSharing().accept(true);
    return state
        .store
        .handOverBuffer(state.stopToken.get())
        .thenCompose(
            ignored ->
                state.files.release(state.client.platform().newBlockingExecutor("release", 1)));
  }

  /** Completes when the clients have had time to connect to the successor. */
  private CompletableFuture<Void> redirectClients() {
    state.rpcServer.stopListening();
    state.handlers.phase.setSuccessorListening();
    state.rpcServer.broadcast(Methods.PHASE_CHANGED, state.handlers.phase.toNotice());
    Duration handshakeTime = HANDSHAKE_TIME.multipliedBy(state.rpcServer.getSessionCount());
    return limitWait(
        new CompletableFuture<>(),
        Collections.min(List.of(MAX_RECONNECT_TIME, MIN_RECONNECT_TIME.plus(handshakeTime))));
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
        state.repair.stop().thenCompose(map -> state.mapFile.save(stopToken, map)),
        MAP_SAVE_TIMEOUT);
  }

  /** Returns a future that completes on the loop when {@code step} ends or its time is up. */
  private CompletableFuture<Void> limitWait(CompletableFuture<Void> step, Duration timeout) {
    CompletableFuture<Void> ended = new CompletableFuture<>();
    state.loop.schedule(timeout, () -> ended.complete(null));
    step.whenCompleteAsync((ignored, failure) -> ended.complete(null), state.loop);
    return ended;
  }
}
