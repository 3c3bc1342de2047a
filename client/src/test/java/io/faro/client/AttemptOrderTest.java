package io.faro.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AttemptOrderTest extends ClientTestBase {
  /** The small streams arrive with the index, and the large ones are fetched. */
  @ParameterizedTest
  @ValueSource(ints = {10, 2000})
  void deliversAttemptsInTheOrderOfTheirAddition(int byteCount) {
    startCluster(3);
    List<Long> attemptIds = List.of(7L, 1L, 20L, 3L, 2L);
    ReadRequest.Builder request = ReadRequest.newBuilder().keepAttemptOrder();
    for (long attemptId : attemptIds) {
      int hint = commitAttempt(attemptId, byteCount).locationHint();
      request.addStream(attemptId, hint, 1).addStream(attemptId, hint, 0);
    }
    RecordedRead read = new RecordedRead(client.newReader(handle, request.build()));
    read.readToEnd();
    await(read.result, Duration.ofSeconds(5));

    StringBuilder expected = new StringBuilder();
    for (int partition = 0; partition < 2; partition++) {
      for (long attemptId : attemptIds) {
        String bytes = writtenStreams.get(partition).get(attemptId);
        expected.append(partition + "/" + attemptId + ":" + bytes + "\n");
      }
    }
    assertThat(read.output.toString()).isEqualTo(expected.toString());
  }
}
