package io.faro.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.faro.client.internal.write.WriteMemory;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The memory that all writers of a client share. */
class WriteMemoryTest extends ClientTestBase {
  private static final long WRITER_BYTES = 32 << 20;
  private static final long TOTAL_BYTES = 16 << 20;

  private final WriteMemory memory = new WriteMemory(WRITER_BYTES, TOTAL_BYTES);

  @Test
  void concurrentWritersShareTheTotal() {
    startCluster(3);
    servers.forEach(ScriptedServer::stop);
    try (FaroClient sharingClient = newSharingClient()) {
      List<MapWriter> writers =
          IntStream.range(0, 8).mapToObj(id -> sharingClient.newWriter(handle, id)).toList();

      writers.forEach(WriteMemoryTest::writeUntilFull);

      // Each writer can exceed its share by the buffer that it has sealed last.
      assertThat(clientHost.getAllocatedBytes())
          .isBetween(TOTAL_BYTES, 2 * TOTAL_BYTES + writers.size() * (1L << 20));
      servers.forEach(ScriptedServer::start);
      writers.forEach(writer -> await(writer.commit(), Duration.ofMinutes(1)));
      assertThat(memory.getUsedBytes()).isZero();
    }
  }

  @Test
  void closedWritersReturnTheirShare() {
    startCluster(3);
    servers.forEach(ScriptedServer::stop);
    try (FaroClient sharingClient = newSharingClient()) {
      for (int attemptId = 0; attemptId < 8; attemptId++) {
        try (MapWriter writer = sharingClient.newWriter(handle, attemptId)) {
          writeUntilFull(writer);
          assertThat(writer.getBufferedBytes()).isGreaterThan(TOTAL_BYTES / 2);
        }
        scheduler.runFor(SECOND);
        assertThat(memory.getUsedBytes()).isZero();
      }
    }
  }

  private FaroClient newSharingClient() {
    return new FaroClient(
        clientProcess,
        clientHost,
        clientProcess.newEventLoop("client"),
        ClientSettings.DEFAULTS,
        new ClientListener() {},
        memory,
        false);
  }

  private static void writeUntilFull(MapWriter writer) {
    while (writer.isWritable()) {
      writer.write(0, ByteBuffer.allocate(64 << 10));
    }
  }
}
