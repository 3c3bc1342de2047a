package io.faro.client;

import io.faro.core.Address;
import io.faro.core.config.Configuration;
import io.faro.core.runtime.EventLoop;
import io.faro.core.runtime.Platform;
import io.faro.transport.auth.Credential;
import io.faro.transport.net.Network;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** The client of one process, shared by its tasks and applications. Thread-safe. */
@SuppressWarnings("DoNotCallSuggester")
public final class FaroClient implements AutoCloseable {
  public FaroClient(Platform platform, Network network, EventLoop loop, ClientSettings settings) {}

  public FaroClient(
      Platform platform,
      Network network,
      EventLoop loop,
      ClientSettings settings,
      ClientListener listener) {}

  public static FaroClient open(Configuration configuration) {
    throw new UnsupportedOperationException();
  }

  public CompletableFuture<Application> registerApplication(
      List<Address> coordinators, Supplier<Credential> credential, ApplicationInfo info) {
    throw new UnsupportedOperationException();
  }

  public MapWriter newWriter(ShuffleHandle handle, long attemptId) {
    throw new UnsupportedOperationException();
  }

  public ShuffleReader newReader(ShuffleHandle handle, ReadRequest request) {
    throw new UnsupportedOperationException();
  }

  public CompletableFuture<long[]> findMissingAttempts(
      ShuffleHandle handle, ReadRequest request, Duration timeout) {
    throw new UnsupportedOperationException();
  }

  public ClientStatistics getStatistics() {
    throw new UnsupportedOperationException();
  }

  @Override
  public void close() {}
}
