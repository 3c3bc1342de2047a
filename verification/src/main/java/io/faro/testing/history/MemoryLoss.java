package io.faro.testing.history;

import io.faro.core.ShuffleKey;
import io.faro.testing.history.Event.Acknowledgement;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Decides whether the power loss of several domains explains a failed job. The guarantees allow the
 * loss of a block that only those servers had acknowledged, and only from memory.
 */
public final class MemoryLoss {
  private static final Pattern LOSS_ERROR =
      Pattern.compile(
          "io\\.faro\\.client\\.DataLossException: shuffle (\\d+) of application (\\d+), partition \\d.*:"
              + " blocks of attempt (\\d+(?:, \\d+)*).* are lost: .*");

  private MemoryLoss() {}

  /**
   * Returns whether {@code failure} is a loss error that names a partition, and each attempt that
   * it names had such a block.
   *
   * @param acknowledgements of a shuffle and an attempt id, as they were observed on the wire
   */
  public static boolean explainsFailure(
      String failure,
      Set<Integer> crashedServerIds,
      BiFunction<ShuffleKey, Long, List<Acknowledgement>> acknowledgements) {
    Matcher error = LOSS_ERROR.matcher(failure);
    if (!error.matches()) {
      return false;
    }
    ShuffleKey shuffle =
        new ShuffleKey(Long.parseLong(error.group(2)), Integer.parseInt(error.group(1)));
    return Pattern.compile(", ")
        .splitAsStream(error.group(3))
        .allMatch(
            attemptId ->
                acknowledgements.apply(shuffle, Long.parseLong(attemptId)).stream()
                    .anyMatch(blocks -> isUnprotected(blocks, crashedServerIds)));
  }

  /** One copy in memory is not a saved block, so its loss has no excuse. */
  private static boolean isUnprotected(Acknowledgement blocks, Set<Integer> crashedServerIds) {
    return !blocks.synced()
        && blocks.serverIds().size() >= 2
        && crashedServerIds.containsAll(blocks.serverIds());
  }
}
