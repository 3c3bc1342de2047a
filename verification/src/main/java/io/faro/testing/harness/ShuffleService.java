package io.faro.testing.harness;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;

/**
 * What engines run against: a {@link BenchCluster}, or another service that it is compared with.
 */
public interface ShuffleService extends AutoCloseable {
  int getServerCount();

  /** Returns the options that Faro's client connects with, as a new mutable map. */
  Map<String, String> getClientProperties();

  /** Returns a new directory that is deleted with this object. */
  Path createScratchDirectory() throws IOException;

  /** Returns the CPU time of the current server processes, or NaN if they are not known. */
  double getServerCpuSeconds();

  @Override
  void close();

  /** Returns the total CPU time of the processes with the given ids, or NaN if there is none. */
  static double sumCpuSeconds(Iterable<Long> pids) {
    double seconds = pids.iterator().hasNext() ? 0 : Double.NaN;
    for (long pid : pids) {
      seconds +=
          ProcessHandle.of(pid)
                  .flatMap(process -> process.info().totalCpuDuration())
                  .orElseThrow(
                      () -> new IllegalStateException("process " + pid + " is not running"))
                  .toMillis()
              / 1000.0;
    }
    return seconds;
  }
}
