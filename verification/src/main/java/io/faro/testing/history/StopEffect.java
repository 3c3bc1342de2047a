package io.faro.testing.history;

import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * How writes continued after servers stopped, computed from the wire alone. The writers must have
 * had unsaved data from before the stop until their last block was saved. A block that was never
 * saved counts as saved at the end of the observation.
 *
 * @param redirectSeconds the longest time until a block that was sent to a stopped server was
 *     saved, from the stop or from that push if it came later
 * @param backlogSeconds the same for the blocks that were sent to any server before the stop
 * @param applicationStallSeconds the longest time after the stop in which an application had no
 *     block saved. It also covers the blocks that a writer has not sent yet.
 * @param attemptStallSeconds the same for a map attempt
 * @param bytesPerSecond the saved payload in the {@link #RATE_INTERVAL} after the stop
 * @param remainingSeconds the time from the stop until the last block was saved
 */
public record StopEffect(
    double redirectSeconds,
    double backlogSeconds,
    double applicationStallSeconds,
    double attemptStallSeconds,
    double bytesPerSecond,
    double remainingSeconds) {
  private static final Duration RATE_INTERVAL = Duration.ofSeconds(5);

  /** Times are in nanoseconds since the stop. */
  private record Save(PushedBlock block, long nanos) {}

  /**
   * Measures a stop at {@code stopNanos}. Pushes after {@code returnNanos} went to servers that
   * were back, and are not redirects.
   */
  public static StopEffect measureStop(
      Collection<PushedBlock> blocks,
      Set<Integer> stoppedServerIds,
      long stopNanos,
      long returnNanos,
      long endNanos) {
    List<Save> saves =
        blocks.stream()
            .map(block -> new Save(block, block.savedNanos().orElse(endNanos) - stopNanos))
            .filter(save -> save.nanos() > 0)
            .toList();
    long redirectNanos = 0;
    long backlogNanos = 0;
    long remainingNanos = 0;
    long byteCount = 0;
    for (Save save : saves) {
      for (Map.Entry<Integer, Long> push : save.block().firstSendNanosByServerId().entrySet()) {
        if (stoppedServerIds.contains(push.getKey()) && push.getValue() <= returnNanos) {
          redirectNanos =
              Math.max(redirectNanos, save.nanos() - Math.max(0, push.getValue() - stopNanos));
        }
      }
      if (save.block().getFirstSendNanos() <= stopNanos) {
        backlogNanos = Math.max(backlogNanos, save.nanos());
      }
      remainingNanos = Math.max(remainingNanos, save.nanos());
      byteCount += save.nanos() <= RATE_INTERVAL.toNanos() ? save.block().byteCount() : 0;
    }
    return new StopEffect(
        redirectNanos / 1e9,
        backlogNanos / 1e9,
        findLongestStallNanos(saves, block -> block.shuffle().applicationId()) / 1e9,
        findLongestStallNanos(saves, block -> List.of(block.shuffle(), block.attemptId())) / 1e9,
        (double) byteCount / RATE_INTERVAL.toSeconds(),
        remainingNanos / 1e9);
  }

  private static long findLongestStallNanos(
      List<Save> saves, Function<PushedBlock, Object> writerOfBlock) {
    Map<Object, List<Save>> savesByWriter =
        saves.stream().collect(Collectors.groupingBy(save -> writerOfBlock.apply(save.block())));
    long longestNanos = 0;
    for (List<Save> writerSaves : savesByWriter.values()) {
      long previousNanos = 0;
      for (long nanos : writerSaves.stream().mapToLong(Save::nanos).sorted().toArray()) {
        longestNanos = Math.max(longestNanos, nanos - previousNanos);
        previousNanos = nanos;
      }
    }
    return longestNanos;
  }
}
