package io.faro.testing.harness;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Measures the memory of a JVM on this machine. */
public final class ProcessMemory {
  private static final Pattern HISTOGRAM_TOTAL = Pattern.compile("\nTotal +\\d+ +(\\d+)");
  private static final Pattern PEAK_RESIDENT_KIB = Pattern.compile("VmHWM:\\s+(\\d+)");

  private ProcessMemory() {}

  /** Runs a full garbage collection in the JVM, and returns the size of the remaining objects. */
  public static long measureLiveHeapBytes(long pid) throws IOException {
    String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
    Process process =
        new ProcessBuilder(jcmd, Long.toString(pid), "GC.class_histogram")
            .redirectErrorStream(true)
            .start();
    return parseNumber(HISTOGRAM_TOTAL, new String(process.getInputStream().readAllBytes(), UTF_8));
  }

  public static long readPeakResidentBytes(long pid) throws IOException {
    return 1024
        * parseNumber(PEAK_RESIDENT_KIB, Files.readString(Path.of("/proc/" + pid, "status")));
  }

  private static long parseNumber(Pattern pattern, String text) throws IOException {
    Matcher matcher = pattern.matcher(text);
    if (!matcher.find()) {
      throw new IOException("no match for " + pattern + " in: " + text);
    }
    return Long.parseLong(matcher.group(1));
  }
}
