package io.faro.spark.driver;

import io.faro.spark.compat.SparkVersions;
import java.util.Arrays;
import java.util.Objects;
import java.util.stream.Stream;
import scala.Function1;

/** Identifies the functions that Spark wraps in its own closures. */
final class ScalaFunctions {
  private ScalaFunctions() {}

  /** Returns the class names of the functions of one argument that {@code wrapper} captures. */
  static Stream<String> listWrappedClassNames(Object wrapper) {
    return Arrays.stream(wrapper.getClass().getDeclaredFields())
        .filter(field -> field.getType() == Function1.class)
        .map(field -> SparkVersions.getField(wrapper, field.getName(), Object.class))
        .filter(Objects::nonNull)
        .map(function -> function.getClass().getName());
  }
}
