package io.faro.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.faro.core.Durability;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Which waits count towards {@code read.timeout}. */
class ReadTimeoutTest extends ClientTestBase {
  private static final Duration READ_TIMEOUT = ClientSettings.DEFAULTS.readTimeout();

  @ParameterizedTest
  @EnumSource(Durability.class)
  void timesOutForDeadHoldersWhileAnotherCandidateHasABacklog(Durability durability) {
    startCluster(4, durability);
    commitAttempt(0, 100);
    ShuffleHandle unavailableHandle = handle;
    ReadRequest unavailableRequest = newRequest(0, 4);
    commits.clear();
    createHandle(Durability.DISK, List.of(List.of(3)));
    commitAttempt(1, 3000);
    network.setThrottled((source, destination) -> source.equals(getServer(3).host));
    List<RecordedRead> otherReads =
        IntStream.range(0, 24).mapToObj(index -> startRead(client)).toList();
    scheduler.runFor(SECOND);
    listHolderIds().stream().filter(id -> id != 3).forEach(id -> getServer(id).stop());

    RecordedRead read = new RecordedRead(client.newReader(unavailableHandle, unavailableRequest));
    read.readToEnd();

    awaitFailure(read.result, READ_TIMEOUT, DataUnavailableException.class);
    assertThat(otherReads).noneMatch(other -> other.result.isCompletedExceptionally());
    assertThat(otherReads).anyMatch(other -> !other.result.isDone());
  }
}
