package io.faro.spark.driver;

import io.faro.spark.compat.SparkVersions;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.Optional;
import java.util.regex.Pattern;
import org.apache.spark.api.python.PythonBroadcast;
import org.apache.spark.api.python.PythonFunction;
import org.apache.spark.api.python.PythonRDD;
import org.apache.spark.broadcast.Broadcast;

/** Searches the pickled function of a PySpark RDD, which has the qualified name of each part. */
final class PythonFunctions {
  /** A pickled broadcast is only a call of {@code _from_id}. Any function takes more bytes. */
  private static final int MAX_BROADCAST_PICKLE_BYTES = 256;

  /** The search runs on the scheduler's thread. */
  private static final int MAX_SEARCHED_BYTES = 32 << 20;

  private PythonFunctions() {}

  /** Also returns true if the function cannot be searched. */
  static boolean mayContainName(PythonRDD rdd, Pattern name) {
    return searchName(rdd, name).orElse(true);
  }

  /** Returns whether the function contains {@code name}, or nothing if it cannot be searched. */
  static Optional<Boolean> searchName(PythonRDD rdd, Pattern name) {
    PythonFunction function = SparkVersions.getField(rdd, "func", PythonFunction.class);
    StringBuilder pickle = new StringBuilder();
    SparkVersions.getSequence(function, "command", Byte.class)
        .forEach(value -> pickle.append((char) value.byteValue()));
    if (pickle.length() > MAX_BROADCAST_PICKLE_BYTES || pickle.indexOf("_from_id") < 0) {
      return Optional.of(name.matcher(pickle).find());
    }
    if (rdd.context().env().serializerManager().encryptionEnabled()) {
      return Optional.empty();
    }
    // PySpark broadcasts a function above 1 MiB, after all variables that the function uses.
    return function.broadcastVars().stream()
        .max(Comparator.comparingLong(Broadcast::id))
        .flatMap(broadcast -> searchName(broadcast, name));
  }

  private static Optional<Boolean> searchName(Broadcast<PythonBroadcast> broadcast, Pattern name) {
    try (InputStream input = Files.newInputStream(Path.of(broadcast.value().path()))) {
      byte[] pickle = input.readNBytes(MAX_SEARCHED_BYTES);
      return input.read() >= 0
          ? Optional.empty()
          : Optional.of(name.matcher(new String(pickle, StandardCharsets.ISO_8859_1)).find());
    } catch (IOException e) {
      return Optional.empty();
    }
  }
}
