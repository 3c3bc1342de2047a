package io.faro.testing.bench;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The CPU time of the JIT compiler threads of other JVMs, from Linux's {@code /proc}. */
public record CompilerCpuSample(Map<Path, Long> nanosByThread) {
  public static CompilerCpuSample take(List<Long> pids) {
    Map<Path, Long> nanosByThread = new HashMap<>();
    for (long pid : pids) {
      try (DirectoryStream<Path> threads =
          Files.newDirectoryStream(Path.of("/proc", Long.toString(pid), "task"))) {
        threads.forEach(thread -> addIfCompiler(thread, nanosByThread));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return new CompilerCpuSample(nanosByThread);
  }

  /** It omits threads that have ended, which a JVM starts only while its first ones are busy. */
  public double computeSecondsSince(CompilerCpuSample earlier) {
    return nanosByThread.entrySet().stream()
            .mapToLong(
                entry -> entry.getValue() - earlier.nanosByThread.getOrDefault(entry.getKey(), 0L))
            .sum()
        / 1e9;
  }

  private static void addIfCompiler(Path thread, Map<Path, Long> nanosByThread) {
    try {
      if (Files.readString(thread.resolve("comm")).contains("CompilerThre")) {
        String statistics = Files.readString(thread.resolve("schedstat"));
        nanosByThread.put(thread, Long.parseLong(statistics.substring(0, statistics.indexOf(' '))));
      }
    } catch (IOException e) {
      // The thread has ended.
    }
  }
}
