package io.faro.coordinator.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import io.faro.transport.proto.ServerLoad;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The disk has 100 bytes per second, so rates are percentages. */
class DiskPacerTest {
  private final DiskPacer pacer = new DiskPacer();
  private final ServerLoad.Builder load = ServerLoad.newBuilder().setDiskBytesPerSecond(100);
  private long nowMillis;

  @Test
  void waitsUntilTheReadsOfTheLastRestartHaveEnded() {
    runLoad(120, 5, 60);
    pacer.recordMaintenance(nowMillis);

    runLoad(5, 35, 60);
    assertThat(pacer.findBlockingReason(nowMillis)).isPresent();

    runLoad(10, 5, 60);
    assertThat(pacer.findBlockingReason(nowMillis)).isEmpty();
  }

  @Test
  void waitsAtMostAMinute() {
    runLoad(120, 5, 60);
    pacer.recordMaintenance(nowMillis);

    runLoad(59, 35, 60);
    assertThat(pacer.findBlockingReason(nowMillis)).isPresent();

    runLoad(1, 35, 60);
    assertThat(pacer.findBlockingReason(nowMillis)).isEmpty();
  }

  @Test
  void doesNotWaitForReadsThatPrecededTheRestart() {
    runLoad(120, 35, 60);
    pacer.recordMaintenance(nowMillis);

    runLoad(5, 35, 60);

    assertThat(pacer.findBlockingReason(nowMillis)).isEmpty();
  }

  @Test
  void doesNotWaitWhileTheDisksAreMostlyIdle() {
    runLoad(120, 0, 5);
    pacer.recordMaintenance(nowMillis);

    runLoad(20, 35, 5);

    assertThat(pacer.findBlockingReason(nowMillis)).isEmpty();
  }

  private void runLoad(int seconds, long readRate, long writeRate) {
    for (int second = 0; second < seconds; second++) {
      nowMillis += 1_000;
      load.setDiskReadBytes(load.getDiskReadBytes() + readRate);
      load.setFlushedBytes(load.getFlushedBytes() + writeRate);
      pacer.addSample(Map.of(1L, load.build()), nowMillis);
    }
  }
}
