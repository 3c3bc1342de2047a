package io.faro.cli.supervisor;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Locale;
import java.util.Optional;

/**
 * The files through which a server, its successor and their supervisor agree on a handover. Each
 * has one writer, and holds that writer's latest step as {@code ID STEP DETAIL}. They are not
 * synced, because they describe only running processes. Different versions share them, so the names
 * and contents must stay compatible with {@link #PROTOCOL_OPTION}.
 */
public record HandoverFiles(StateDirectory state) {
  /** The line of {@link JavaCommand#NODE_OPTIONS_FILE} by which a version can be a successor. */
  static final String PROTOCOL_OPTION = "-Dfaro.handover.protocol=1";

  /** Set for a server whose supervisor starts successors. */
  public static final String SUPPORT_VARIABLE = "FARO_HANDOVER_PROTOCOL_1";

  /** Set for a successor, to the id of its handover. */
  public static final String ID_VARIABLE = "FARO_HANDOVER_ID";

  public enum Writer {
    PREDECESSOR,
    SUPERVISOR,
    SUCCESSOR
  }

  public enum Step {
    /** By the predecessor. The detail is the target version, or empty. */
    REQUESTED,
    /** By the supervisor, which starts no process for this request. */
    UNAVAILABLE,
    /** By the supervisor. */
    STARTED,
    /** By the successor, after its warm-up. */
    READY,
    /**
     * By the predecessor, which will exit and writes nothing more to its data directories. The
     * detail is its {@code listen-address} and any {@code http-address}, separated by a space.
     */
    RELEASED,
    /** By the successor. */
    LISTENING,
    /** By the successor or the supervisor. The detail is the reason. */
    FAILED
  }

  public record Message(String id, Step step, String detail) {}

  /** Returns the file that a successor locks until it has locked that of the node. */
  public Path getSuccessorPidFile() {
    return state.path().resolve("successor.pid");
  }

  /** Returns the data directory of a successor's warm-up. */
  public Path getScratchDirectory() {
    return state.path().resolve("warm-up");
  }

  /** A file that a power loss has torn counts as absent. */
  public Optional<Message> read(Writer writer) throws IOException {
    try {
      String[] fields = new String(Files.readAllBytes(resolveFile(writer)), UTF_8).split(" ", 3);
      return fields.length < 3
          ? Optional.empty()
          : Optional.of(new Message(fields[0], Step.valueOf(fields[1]), fields[2]));
    } catch (NoSuchFileException | IllegalArgumentException e) {
      return Optional.empty();
    }
  }

  public Optional<Message> read(Writer writer, String id) throws IOException {
    return read(writer).filter(message -> message.id.equals(id));
  }

  public boolean hasStep(Writer writer, String id, Step step) throws IOException {
    return read(writer, id).filter(message -> message.step == step).isPresent();
  }

  public void write(Writer writer, String id, Step step, String detail) throws IOException {
    Path temporaryFile = Path.of(resolveFile(writer) + ".tmp");
    Files.writeString(temporaryFile, id + " " + step + " " + detail);
    Files.move(temporaryFile, resolveFile(writer), StandardCopyOption.ATOMIC_MOVE);
  }

  public void delete(Writer writer) throws IOException {
    Files.deleteIfExists(resolveFile(writer));
  }

  private Path resolveFile(Writer writer) {
    return state.path().resolve("handover-" + writer.name().toLowerCase(Locale.ROOT));
  }
}
