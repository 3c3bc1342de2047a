package io.faro.transport.auth;

import io.faro.core.runtime.Futures;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A value that is loaded from files and follows their changes, so that keys and certificates rotate
 * without a restart. A background task checks the files once a second, until this object is
 * unreachable, so {@link #get} never blocks on the disk. While the files are invalid, the last
 * valid value stays in use.
 */
public final class ReloadingValue<T> implements Supplier<T> {
  private static final Logger LOG = LoggerFactory.getLogger(ReloadingValue.class);
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);

  /** Each concurrent check has its own thread, so that a hung file system delays no other file. */
  private static final Executor CHECKER =
      Executors.newCachedThreadPool(new DefaultThreadFactory("faro-reload", true));

  private final List<Path> files;
  private final Supplier<T> loader;
  private volatile List<ByteBuffer> contents;
  private volatile T value;
  private volatile String lastProblem = "";

  /** Loads the value, and throws what {@code loader} throws. */
  public ReloadingValue(List<Path> files, Supplier<T> loader) {
    this.files = files;
    this.loader = loader;
    this.contents = readContents(files);
    this.value = loader.get();
    scheduleCheck(new WeakReference<>(this));
  }

  /** Follows one file, as in {@code ReloadingValue.of(file, KeyRing::load)}. */
  public static <T> ReloadingValue<T> of(Path file, Function<Path, T> loader) {
    return new ReloadingValue<>(List.of(file), () -> loader.apply(file));
  }

  @Override
  public T get() {
    return value;
  }

  private static void scheduleCheck(WeakReference<ReloadingValue<?>> reference) {
    CompletableFuture.delayedExecutor(CHECK_INTERVAL.toMillis(), TimeUnit.MILLISECONDS, CHECKER)
        .execute(
            () -> {
              ReloadingValue<?> current = reference.get();
              if (current != null) {
                try {
                  current.reloadIfChanged();
                } finally {
                  scheduleCheck(reference);
                }
              }
            });
  }

  private void reloadIfChanged() {
    try {
      List<ByteBuffer> currentContents = readContents(files);
      if (!currentContents.equals(contents)) {
        value = loader.get();
        // Only after the load, so that a transient failure to open the files is retried.
        contents = currentContents;
        LOG.info("Reloaded {}", files);
      }
      lastProblem = "";
    } catch (RuntimeException e) {
      String problem = Futures.describeFailure(e);
      if (!problem.equals(lastProblem)) {
        LOG.warn("Keeping the previous content of {}: {}", files, problem);
      }
      lastProblem = problem;
    }
  }

  /** Returns an empty list if a file is unreadable; the loader then reports the cause. */
  private static List<ByteBuffer> readContents(List<Path> files) {
    List<ByteBuffer> fileContents = new ArrayList<>();
    try {
      for (Path file : files) {
        fileContents.add(ByteBuffer.wrap(Files.readAllBytes(file)));
      }
      return fileContents;
    } catch (IOException e) {
      return List.of();
    }
  }
}
