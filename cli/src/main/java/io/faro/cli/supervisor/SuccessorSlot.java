package io.faro.cli.supervisor;

import static io.faro.cli.supervisor.HandoverFiles.Writer.PREDECESSOR;
import static io.faro.cli.supervisor.HandoverFiles.Writer.SUPERVISOR;

import io.faro.cli.supervisor.HandoverFiles.Message;
import io.faro.cli.supervisor.HandoverFiles.Step;
import java.io.IOException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The supervisor's side of a handover: at most one successor process. Not thread-safe. */
final class SuccessorSlot {
  private static final Logger LOG = LoggerFactory.getLogger(SuccessorSlot.class);

  interface Starter {
    /** Returns nothing if {@code targetVersion}, which may be empty, cannot be a successor. */
    Optional<Process> startSuccessor(String targetVersion, String id) throws IOException;
  }

  private final HandoverFiles files;
  private final Starter starter;

  /** The request that was answered last. */
  private String id = "";

  private @Nullable Process process;

  SuccessorSlot(HandoverFiles files, Starter starter) {
    this.files = files;
    this.starter = starter;
  }

  Optional<Process> findProcess() {
    return Optional.ofNullable(process).filter(Process::isAlive);
  }

  /**
   * Starts or ends the successor as the node requests, and reports its exit. Without {@code
   * permitted}, only a successor that has the ownership continues.
   */
  void update(boolean permitted) throws IOException {
    Message request = files.read(PREDECESSOR).orElse(null);
    if (hasSuccessorListened()) {
      // It may already be the node, and the author of the request.
      return;
    }
    if (request == null || !request.id().equals(id)) {
      killProcess();
      if (request != null && request.step() == Step.REQUESTED) {
        id = request.id();
        answerRequest(request, permitted);
      }
    } else if (process != null && !process.isAlive()) {
      files.write(SUPERVISOR, id, Step.FAILED, "it exited with code " + process.exitValue());
      process = null;
    } else if (process != null && !permitted && request.step() == Step.REQUESTED) {
      files.write(SUPERVISOR, id, Step.UNAVAILABLE, "");
      killProcess();
    }
  }

  /** Returns whether the node has given up its data directories, and so has stopped as planned. */
  boolean isReleased() throws IOException {
    return files.hasStep(PREDECESSOR, id, Step.RELEASED) || hasSuccessorListened();
  }

  /** The successor's file keeps this step when, as the node, it requests its own successor. */
  private boolean hasSuccessorListened() throws IOException {
    return files.hasStep(HandoverFiles.Writer.SUCCESSOR, id, Step.LISTENING);
  }

  /** Empties the slot after the node has released the ownership and exited. */
  Optional<Process> takeProcess() {
    Optional<Process> promoted = findProcess();
    process = null;
    id = "";
    return promoted;
  }

  private void answerRequest(Message request, boolean permitted) throws IOException {
    try {
      process = permitted ? starter.startSuccessor(request.detail(), id).orElse(null) : null;
    } catch (IOException e) {
      files.write(SUPERVISOR, id, Step.FAILED, String.valueOf(e.getMessage()));
      return;
    }
    files.write(SUPERVISOR, id, process == null ? Step.UNAVAILABLE : Step.STARTED, "");
  }

  /** A successor has taken no write, so it has nothing to save. */
  void killProcess() {
    if (process != null) {
      LOG.info("{}: ending the successor {}", files.state().path(), process.pid());
      process.destroyForcibly().onExit().join();
      process = null;
    }
  }
}
