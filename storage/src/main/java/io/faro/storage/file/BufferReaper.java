package io.faro.storage.file;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * A shell process that deletes a buffer file after this process has ended, even by SIGKILL. It
 * waits for the end of a pipe. It keeps a file that was handed over only while a successor may
 * claim it: until the checkpoint changes or disappears, the parent process ends, or a timeout
 * passes. So it needs no help from the next version or the supervisor, which may be older releases.
 */
final class BufferReaper implements Closeable {
  /** Longer than a process restart. After a longer outage, the other replicas have taken over. */
  static final Duration HANDOFF_TIMEOUT = Duration.ofSeconds(60);

  private static final int POLLS_PER_SECOND = 4;

  /** A session of its own keeps the reaper alive when the server's process group is killed. */
  private static final Path SETSID = Path.of("/usr/bin/setsid");

  // The wait is in the background, because the JVM's exit takes 300 ms longer while a child runs.
  private static final String SCRIPT =
      """
      trap '' HUP INT TERM
      file=$1 parent=$2 polls=$3 interval=$4
      if IFS= read -r handoff && IFS= read -r checkpoint; then
        read -r _
        {
          while sleep "$interval" && [ $((polls -= 1)) -gt 0 ] && [ -e "$handoff" ] &&
            [ -d "/proc/$parent" ] && [ -e "$checkpoint" ] && ! [ "$checkpoint" -nt "$handoff" ]; do
            :
          done
          rm -f -- "$handoff"
        } &
      fi
      rm -f -- "$file"
      """;

  private final OutputStream pipe;

  BufferReaper(Path file) throws IOException {
    List<String> command = new ArrayList<>();
    if (Files.isExecutable(SETSID)) {
      command.add(SETSID.toString());
    }
    command.addAll(
        List.of(
            "/bin/sh",
            "-c",
            SCRIPT,
            "faro-buffer-reaper",
            file.toString(),
            ProcessHandle.current()
                .parent()
                .map(parent -> Long.toString(parent.pid()))
                .orElse("self"),
            Long.toString(HANDOFF_TIMEOUT.toSeconds() * POLLS_PER_SECOND),
            Double.toString(1.0 / POLLS_PER_SECOND)));
    this.pipe =
        new ProcessBuilder(command)
            .redirectOutput(Redirect.DISCARD)
            .redirectError(Redirect.DISCARD)
            .start()
            .getOutputStream();
  }

  /** Call it before the file is renamed to {@code handoffFile}. */
  void announceHandoff(Path handoffFile, Path checkpointFile) throws IOException {
    pipe.write((handoffFile + "\n" + checkpointFile + "\n").getBytes(UTF_8));
    pipe.flush();
  }

  @Override
  public void close() throws IOException {
    pipe.close();
  }
}
