package io.faro.testing.simulation;

import static java.util.Objects.requireNonNull;

import io.faro.core.ShuffleKey;
import io.faro.core.block.BlockFormat;
import io.faro.core.block.BlockIndex;
import io.faro.storage.format.ObjectKey;
import io.faro.storage.object.MemoryObjectStore;
import io.faro.storage.object.MemoryObjectStore.Operation;
import io.faro.storage.object.ObjectStore;
import io.faro.storage.object.ObjectStoreException;
import io.faro.storage.object.ObjectStoreException.Reason;
import io.faro.testing.support.Scheduler;
import io.faro.testing.support.SimulatedProcess;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * An object store whose requests are delayed and may fail. A PUT or a deletion that fails may take
 * effect anyway, even much later, and so may one whose process has been killed.
 */
final class SimulatedBucket {
  private static final Duration MIN_DELAY = Duration.ofMillis(1);
  private static final Duration MAX_LATE_EFFECT_DELAY = Duration.ofSeconds(90);

  final NavigableMap<String, byte[]> objects = new TreeMap<>();

  /** The probability that a request fails, after the retries of its client. */
  double failureProbability = 0.02;

  Duration maxDelay = Duration.ofMillis(200);

  private final Scheduler scheduler;
  private long uploadedBytes;
  private long lastEffectNanos;

  SimulatedBucket(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  long getUploadedBytes() {
    return uploadedBytes;
  }

  /** Returns whether a request that was sent has yet to take effect. */
  boolean hasPendingEffect() {
    return scheduler.getNanoTime() <= lastEffectNanos;
  }

  /** {@code beforeStep} runs before each request and each response, and may kill the process. */
  ObjectStore connect(SimulatedProcess process, Consumer<String> beforeStep) {
    Executor responses = process.newEventLoop("object-store");
    return new MemoryObjectStore(
        objects,
        new MemoryObjectStore.Dispatcher() {
          @Override
          public <T> CompletableFuture<T> dispatch(
              Operation operation, String key, Callable<T> request) {
            beforeStep.accept(operation + " request");
            CompletableFuture<T> result = new CompletableFuture<>();
            sendRequest(operation, key, request)
                .whenCompleteAsync(
                    (value, failure) -> {
                      beforeStep.accept(operation + " response");
                      if (failure == null) {
                        result.complete(value);
                      } else {
                        result.completeExceptionally(failure);
                      }
                    },
                    responses);
            return result;
          }
        });
  }

  /** Returns an entry for each block of each object of {@code shuffle}, duplicates included. */
  BlockIndex listBlocks(ShuffleKey shuffle) {
    BlockIndex entries = new BlockIndex();
    objects.forEach(
        (name, content) -> {
          ObjectKey key = ObjectKey.parse(name).orElse(null);
          if (key == null) {
            return;
          }
          ByteBuffer bytes = ByteBuffer.wrap(content);
          for (int offset = key.run().indexBytes();
              key.getShuffle().equals(shuffle) && offset < content.length;
              offset += BlockFormat.getBlockLength(bytes, offset)) {
            entries.add(
                0,
                BlockFormat.getAttemptId(bytes, offset),
                BlockFormat.getPartition(bytes, offset),
                BlockFormat.getSequence(bytes, offset),
                BlockFormat.getPayloadLength(bytes, offset),
                BlockFormat.isLast(bytes, offset));
          }
        });
    return entries;
  }

  private <T> CompletableFuture<T> sendRequest(
      Operation operation, String key, Callable<T> request) {
    CompletableFuture<T> response = new CompletableFuture<>();
    boolean writes = operation == Operation.PUT || operation == Operation.DELETE;
    boolean fails = scheduler.getRandom().nextDouble() < failureProbability;
    long effectNanos = drawTime(fails ? MAX_LATE_EFFECT_DELAY : maxDelay);
    if (fails) {
      scheduler.scheduleAt(
          drawTime(maxDelay),
          () ->
              response.completeExceptionally(
                  new ObjectStoreException(Reason.UNAVAILABLE, operation + " has timed out")));
      if (!writes || scheduler.getRandom().nextBoolean()) {
        return response;
      }
    }
    lastEffectNanos = writes ? Math.max(lastEffectNanos, effectNanos) : lastEffectNanos;
    scheduler.scheduleAt(
        effectNanos,
        () -> {
          CompletableFuture<T> outcome = MemoryObjectStore.runNow(operation, key, request);
          uploadedBytes += operation == Operation.PUT ? requireNonNull(objects.get(key)).length : 0;
          if (!fails) {
            scheduler.scheduleAt(
                drawTime(maxDelay),
                () ->
                    outcome
                        .thenAccept(response::complete)
                        .exceptionally(
                            failure -> {
                              response.completeExceptionally(failure);
                              return null;
                            }));
          }
        });
    return response;
  }

  private long drawTime(Duration maxTime) {
    return scheduler.getNanoTime() + scheduler.drawNanos(MIN_DELAY, maxTime);
  }
}
