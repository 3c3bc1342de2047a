package io.faro.client.internal.read;

import io.faro.client.FaroException;
import io.faro.client.ReadRequest;
import io.faro.client.ShuffleHandle;
import io.faro.client.internal.connection.ServerTable;
import io.faro.core.runtime.EventLoop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Finds the attempts of a request whose blocks cannot all be located. It fetches no block. */
public final class MissingAttemptSearch implements BlockLocator.Listener {
  private final ServerTable servers;
  private final ShuffleHandle handle;
  private final Duration timeout;
  private final BlockTable table;
  private final BlockLocator locator;
  private final CompletableFuture<long[]> result = new CompletableFuture<>();
  private EventLoop.@Nullable Timer timer;

  /** Creates a search that waits at most {@code timeout} for unavailable servers. */
  public MissingAttemptSearch(
      ServerTable servers, ShuffleHandle handle, ReadRequest request, Duration timeout) {
    this.servers = servers;
    this.handle = handle;
    this.timeout = timeout;
    this.table = new BlockTable(request);
    this.locator = new BlockLocator(servers, handle, table, 0, this);
  }

  public CompletableFuture<long[]> getResult() {
    return result;
  }

  public void start() {
    servers
        .getContext()
        .loop()
        .execute(
            () -> {
              servers.updateClusterMap(handle);
              locator.searchAllServers();
              locator.startPass();
              onLocated();
            });
  }

  @Override
  public void onLocated() {
    if (table.isComplete()) {
      onLost();
    }
  }

  @Override
  public void onDelayed() {
    if (timer == null && !result.isDone()) {
      timer = servers.getContext().loop().schedule(timeout, this::onLost);
    }
  }

  @Override
  public void onLost() {
    stopSearch();
    result.complete(
        PrefetchingReader.listAttemptIds(table.getRequest(), table.listIncompleteStreams()));
  }

  @Override
  public void onFailed(FaroException failure) {
    stopSearch();
    result.completeExceptionally(failure);
  }

  private void stopSearch() {
    locator.close();
    if (timer != null) {
      timer.cancel();
    }
  }
}
