package io.faro.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.faro.core.runtime.EventLoop;
import io.faro.core.runtime.Platform;
import io.faro.transport.net.Network;
import io.netty.buffer.ByteBufAllocator;
import java.lang.ref.WeakReference;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads and writes in a process that is short of memory. */
class LocalFailureTest extends ClientTestBase {
  private boolean inLoopTask;
  private boolean failsNextLoopTask;
  private boolean failsAllocations;
  private boolean failsNextSubmission;

  @Test
  void anErrorOnTheLoopFailsTheOpenOperationsAndNoLaterOne() {
    startCluster(3);
    commitAttempt(0, 12_000);
    try (FaroClient failingClient = newFailingClient()) {
      servers.forEach(server -> server.holdsReads = server.holdsAcknowledgements = true);
      RecordedRead read = startRead(failingClient);
      MapWriter writer = failingClient.newWriter(handle, 1);
      writeRandomBytes(writer, 1, 0, 10);
      CompletableFuture<MapCommit> commit = writer.commit();
      scheduler.runFor(Duration.ofMillis(100));

      failsNextLoopTask = true;

      assertLocalFailure(read.result);
      assertLocalFailure(commit);
      servers.forEach(ScriptedServer::releaseHeldAnswers);
      assertComplete(startRead(failingClient), SECOND);
    }
  }

  @Test
  void aResponseThatCannotBePassedToTheLoopFailsItsRead() {
    startCluster(3);
    commitAttempt(0, 12_000);
    servers.forEach(server -> server.isCached = false);
    try (FaroClient failingClient = newFailingClient()) {
      RecordedRead read = startRead(failingClient);

      failsNextSubmission = true;

      assertLocalFailure(read.result);
    }
  }

  @Test
  void aPayloadThatCannotBeAllocatedDoesNotLookLikeALostServer() {
    startCluster(3);
    commitAttempt(0, 12_000);
    try (FaroClient failingClient = newFailingClient()) {
      failsAllocations = true;
      assertLocalFailure(startRead(failingClient).result);

      failsAllocations = false;
      assertComplete(startRead(failingClient), SECOND);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"write", "flush", "commit"})
  void anErrorInAWriterMethodFailsTheAttempt(String method) {
    startCluster(3);
    try (FaroClient failingClient = newFailingClient()) {
      MapWriter writer = failingClient.newWriter(handle, 0);
      // The flush and the commit merge these records in a new buffer.
      for (int record = 0; record < 10; record++) {
        writeRandomBytes(writer, 0, record % 2, 10);
      }

      failsAllocations = true;
      assertThatThrownBy(
              () -> {
                switch (method) {
                  case "write" -> writeRandomBytes(writer, 0, 0, 5000);
                  case "flush" -> writer.flush();
                  default -> writer.commit();
                }
              })
          .isInstanceOf(OutOfMemoryError.class);
      failsAllocations = false;

      assertLocalFailure(writer.flush());
      if (!method.equals("commit")) {
        assertLocalFailure(writer.commit());
      }
    }
  }

  @Test
  void anErrorInReadBatchFailsTheRead() {
    startCluster(3);
    commitAttempt(0, 12_000);
    try (FaroClient failingClient = newFailingClient()) {
      ShuffleReader reader = failingClient.newReader(handle, newRequest(0, 4));
      scheduler.runFor(SECOND);

      failsNextSubmission = true;
      assertThatThrownBy(reader::readBatch).isInstanceOf(OutOfMemoryError.class);

      assertLocalFailure(reader.readBatch());
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFinishedReaderDoesNotRetainItsRequest(boolean closesEarly) {
    startCluster(3);
    commitAttempt(0, 12_000);
    ReadRequest request = newRequest(0, 4);
    WeakReference<ReadRequest> reference = new WeakReference<>(request);
    RecordedRead read = new RecordedRead(client.newReader(handle, request));
    request = null;
    await(read.readOneBatch(), SECOND);
    if (closesEarly) {
      read.reader.close();
    } else {
      read.readToEnd();
      assertComplete(read, SECOND);
    }
    scheduler.runFor(Duration.ofSeconds(5));

    System.gc();

    assertThat(reference.get()).isNull();
    assertThat(read.reader.readBatch()).isDone();
  }

  private void assertLocalFailure(CompletableFuture<?> operation) {
    assertThat(awaitFailure(operation, SECOND, FaroException.class))
        .isNotInstanceOf(MissingDataException.class)
        .hasMessageContaining("OutOfMemoryError");
  }

  /** Returns a client whose loop, like a real one, goes on after a task has thrown. */
  private FaroClient newFailingClient() {
    Platform platform =
        intercept(
            Platform.class,
            clientProcess,
            method -> {
              if (inLoopTask && failsNextLoopTask) {
                failsNextLoopTask = false;
                throw new OutOfMemoryError("Java heap space");
              }
            });
    ByteBufAllocator allocator =
        intercept(
            ByteBufAllocator.class,
            clientHost.getAllocator(),
            method -> {
              if (failsAllocations) {
                throw new OutOfMemoryError("Direct buffer memory");
              }
            });
    Network network =
        newProxy(
            Network.class,
            (method, arguments) ->
                method.getName().equals("getAllocator")
                    ? allocator
                    : method.invoke(clientHost, arguments));
    EventLoop realLoop = clientProcess.newEventLoop("client");
    EventLoop loop =
        newProxy(
            EventLoop.class,
            (method, arguments) -> {
              if (!inLoopTask && failsNextSubmission) {
                failsNextSubmission = false;
                throw new OutOfMemoryError("Java heap space");
              }
              Runnable task = (Runnable) arguments[arguments.length - 1];
              arguments[arguments.length - 1] = (Runnable) () -> runLoopTask(task);
              return method.invoke(realLoop, arguments);
            });
    return new FaroClient(platform, network, loop, getSettings());
  }

  private void runLoopTask(Runnable task) {
    inLoopTask = true;
    try {
      task.run();
    } catch (OutOfMemoryError e) {
      // SystemPlatform logs it.
    } finally {
      inLoopTask = false;
    }
  }

  private static <T> T intercept(Class<T> type, T target, Consumer<Method> beforeCall) {
    return newProxy(
        type,
        (method, arguments) -> {
          beforeCall.accept(method);
          return method.invoke(target, arguments);
        });
  }

  private static <T> T newProxy(Class<T> type, Handler handler) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (proxy, method, arguments) -> {
              try {
                return handler.invoke(method, arguments);
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            }));
  }

  private interface Handler {
    Object invoke(Method method, Object[] arguments) throws ReflectiveOperationException;
  }
}
