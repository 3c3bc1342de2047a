package io.faro.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.faro.transport.Methods;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CutOffDetectorTest {
  @Test
  void leaderWithoutHeartbeatsYieldsToTheFollowerThatGetsThem() {
    assertThat(pollDetector(poll -> 7, poll -> poll / 30)).containsExactly("reached");
  }

  @Test
  void leaderYieldsToTheFollowerThatGetsOnlyRegistrations() {
    LongUnaryOperator follower =
        poll ->
            CutOffDetector.countServerRequests(Map.of(Methods.REGISTER_SERVER.name(), poll / 30));

    assertThat(pollDetector(poll -> 7, follower)).containsExactly("reached");
  }

  @Test
  void leaderStaysWhileAnyServerReachesIt() {
    assertThat(pollDetector(poll -> poll / 30, poll -> poll)).isEmpty();
  }

  @Test
  void leaderStaysWhenTheServersHaveStopped() {
    assertThat(pollDetector(poll -> 7, poll -> Math.min(poll, 30))).isEmpty();
  }

  /** Returns the results of 12 s of polls. Each argument maps a poll to a heartbeat count. */
  private static List<String> pollDetector(LongUnaryOperator leader, LongUnaryOperator follower) {
    CutOffDetector detector = new CutOffDetector();
    return LongStream.range(0, 120)
        .mapToObj(
            poll ->
                detector.pollBetterLeaders(
                    OptionalLong.of(leader.applyAsLong(poll)),
                    Map.of("reached", follower.applyAsLong(poll), "unreached", 3L)))
        .flatMap(List::stream)
        .toList();
  }
}
