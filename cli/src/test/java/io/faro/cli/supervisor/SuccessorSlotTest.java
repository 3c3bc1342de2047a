package io.faro.cli.supervisor;

import static io.faro.cli.supervisor.HandoverFiles.Writer.PREDECESSOR;
import static io.faro.cli.supervisor.HandoverFiles.Writer.SUCCESSOR;
import static org.assertj.core.api.Assertions.assertThat;

import io.faro.cli.supervisor.HandoverFiles.Step;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SuccessorSlotTest {
  @TempDir Path directory;
  private HandoverFiles files;
  private SuccessorSlot slot;
  private Process successor;

  @BeforeEach
  void startSuccessor() throws IOException {
    files = new HandoverFiles(new StateDirectory(directory));
    slot =
        new SuccessorSlot(files, (version, id) -> Optional.of(new ProcessBuilder("cat").start()));
    files.write(PREDECESSOR, "first", Step.REQUESTED, "");
    slot.update(/* permitted= */ true);
    successor = slot.findProcess().orElseThrow();
  }

  @AfterEach
  void killProcesses() {
    slot.killProcess();
    successor.destroyForcibly();
  }

  @Test
  void killsTheSuccessorOfACancelledRequest() throws IOException {
    files.write(SUCCESSOR, "first", Step.READY, "");
    files.delete(PREDECESSOR);

    slot.update(/* permitted= */ true);

    assertThat(successor.isAlive()).isFalse();
  }

  /** A supervisor that was paused may see the new node's request before the predecessor's exit. */
  @Test
  void keepsASuccessorThatHasBecomeTheNodeAndRequestsItsOwn() throws IOException {
    files.write(SUCCESSOR, "first", Step.LISTENING, "");
    files.write(PREDECESSOR, "second", Step.REQUESTED, "");

    slot.update(/* permitted= */ true);

    assertThat(successor.isAlive()).isTrue();
    assertThat(slot.isReleased()).isTrue();
    assertThat(slot.takeProcess()).contains(successor);
    slot.update(/* permitted= */ true);
    assertThat(slot.findProcess()).isPresent();
  }
}
