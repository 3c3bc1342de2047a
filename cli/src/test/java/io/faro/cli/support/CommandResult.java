package io.faro.cli.support;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.faro.cli.command.FaroCommand;
import io.faro.cli.local.LocalCluster;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** The outcome of a command. */
public record CommandResult(int exitCode, String output, String errorOutput) {
  /** Runs the {@code faro} command in this JVM. */
  public static CommandResult runFaro(Object... arguments) {
    StringWriter output = new StringWriter();
    StringWriter errorOutput = new StringWriter();
    int exitCode =
        FaroCommand.createCommandLine(toStrings(arguments))
            .setOut(new PrintWriter(output))
            .setErr(new PrintWriter(errorOutput))
            .execute(toStrings(arguments));
    return new CommandResult(exitCode, output.toString(), errorOutput.toString());
  }

  /** Runs the words of {@code commandLine} against {@code cluster}. */
  public static CommandResult runAdmin(LocalCluster cluster, String commandLine) {
    return runFaro(
        Stream.concat(
                Stream.of(commandLine.split(" ")),
                Stream.of("--dir", cluster.getDirectory().path()))
            .toArray());
  }

  /** As {@link #runAdmin}, on a new thread. */
  public static CompletableFuture<CommandResult> startAdmin(
      LocalCluster cluster, String commandLine) {
    return CompletableFuture.supplyAsync(
        () -> runAdmin(cluster, commandLine), task -> new Thread(task, "faro-command").start());
  }

  /** Runs a program in {@code workingDirectory}. */
  public static CommandResult runProcess(Path workingDirectory, Object... command)
      throws IOException, InterruptedException {
    Path outputFile = Files.createTempFile(workingDirectory, "output", null);
    Path errorFile = Files.createTempFile(workingDirectory, "error", null);
    ProcessBuilder builder =
        new ProcessBuilder(toStrings(command))
            .directory(workingDirectory.toFile())
            .redirectOutput(outputFile.toFile())
            .redirectError(errorFile.toFile());
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    builder.environment().put("FARO_JAVA_OPTS", Clusters.JVM_OPTION);
    Process process = builder.start();
    try {
      assertThat(process.waitFor(5, TimeUnit.MINUTES)).as("exit of %s", builder.command()).isTrue();
      return new CommandResult(
          process.exitValue(), Files.readString(outputFile), Files.readString(errorFile));
    } finally {
      process.destroyForcibly();
    }
  }

  public CommandResult assertSuccess() {
    assertThat(exitCode).as("exit code of %s", this).isZero();
    return this;
  }

  public CommandResult assertFailure(int expectedExitCode, String... expectedMessageParts) {
    assertThat(exitCode).as("exit code of %s", this).isEqualTo(expectedExitCode);
    assertThat(output + errorOutput).contains(expectedMessageParts).doesNotContain("\tat ");
    return this;
  }

  /** Parses the output, which must be one JSON value. */
  public JsonNode parseJson() {
    try {
      return new ObjectMapper()
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .readTree(output);
    } catch (JsonProcessingException e) {
      throw new AssertionError("the output is not JSON: " + this, e);
    }
  }

  private static String[] toStrings(Object... values) {
    return Arrays.stream(values).map(Object::toString).toArray(String[]::new);
  }
}
