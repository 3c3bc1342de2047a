package io.faro.cli.node;

import static io.faro.cli.supervisor.HandoverFiles.Writer.PREDECESSOR;
import static io.faro.cli.supervisor.HandoverFiles.Writer.SUCCESSOR;
import static io.faro.cli.supervisor.HandoverFiles.Writer.SUPERVISOR;
import static io.faro.cli.supervisor.StateDirectory.VersionFile.READY_VERSION;
import static io.faro.cli.supervisor.StateDirectory.VersionFile.TARGET_VERSION;

import io.faro.cli.supervisor.HandoverFiles;
import io.faro.cli.supervisor.HandoverFiles.Message;
import io.faro.cli.supervisor.HandoverFiles.Step;
import io.faro.cli.supervisor.PidFile;
import io.faro.core.Successor;
import java.io.IOException;
import java.time.Duration;
import java.util.UUID;

/** The predecessor's side of a handover. It needs the supervisor only to start the successor. */
final class SupervisedSuccessor implements Successor {
  /** A supervisor that was killed, or has taken this process over, starts no successor. */
  private static final Duration SUPERVISOR_TIMEOUT = Duration.ofSeconds(10);

  private final HandoverFiles files;
  private final String listenAddresses;
  private String id = "";
  private String targetVersion = "";
  private long startNanos;

  SupervisedSuccessor(HandoverFiles files, String listenAddresses) {
    this.files = files;
    this.listenAddresses = listenAddresses;
  }

  @Override
  public void start(String version) throws IOException {
    id = UUID.randomUUID().toString();
    targetVersion = version;
    startNanos = System.nanoTime();
    files.write(PREDECESSOR, id, Step.REQUESTED, version);
  }

  @Override
  public void cancel() throws IOException {
    files.delete(PREDECESSOR);
  }

  @Override
  public Status getStatus() throws IOException {
    Message supervisor = files.read(SUPERVISOR, id).orElse(null);
    Message successor = files.read(SUCCESSOR, id).orElse(null);
    if (supervisor == null) {
      boolean timedOut = System.nanoTime() - startNanos > SUPERVISOR_TIMEOUT.toNanos();
      return new Status(timedOut ? State.UNAVAILABLE : State.STARTING);
    } else if (supervisor.step() == Step.UNAVAILABLE) {
      return new Status(State.UNAVAILABLE);
    } else if (successor != null && successor.step() == Step.FAILED) {
      return new Status(State.FAILED, successor.detail());
    } else if (supervisor.step() == Step.FAILED) {
      return new Status(State.FAILED, supervisor.detail());
    } else if (successor == null) {
      return new Status(State.STARTING);
    } else if (PidFile.findOwner(files.getSuccessorPidFile()).isEmpty()) {
      return new Status(State.FAILED, "it has exited");
    }
    return new Status(successor.step() == Step.LISTENING ? State.LISTENING : State.READY);
  }

  @Override
  public void grantOwnership() throws IOException {
    // From here on, any start uses the target version.
    if (!targetVersion.isEmpty()) {
      files.state().write(TARGET_VERSION, targetVersion);
    }
    files.state().delete(READY_VERSION);
    files.write(PREDECESSOR, id, Step.RELEASED, listenAddresses);
  }
}
