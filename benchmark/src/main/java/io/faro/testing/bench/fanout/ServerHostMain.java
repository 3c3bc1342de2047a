package io.faro.testing.bench.fanout;

import static java.util.Objects.requireNonNull;

import io.faro.core.Address;
import io.faro.server.metrics.Counter;
import io.faro.storage.StorageStatistics;
import io.faro.storage.file.LocalFileAccess;
import io.faro.testing.bench.SharedJvmServers;
import io.faro.testing.harness.ThrottledFileAccess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** A {@link ChildJvm} with many servers of the small profile. */
public final class ServerHostMain {
  private static final long DISK_BYTES_PER_SECOND = 5 << 20;

  enum Operation {
    /** Answers with the number of servers, when all are members. */
    START,
    /** Answers with a {@link CrashedServer}. */
    CRASH_FULLEST_SERVER,
    /** Answers with the sum of {@link Request#counter} over the running servers. */
    SUM_COUNTER
  }

  record Servers(
      String coordinators, String clusterKeyFile, String directory, List<String> names) {}

  record Request(Operation operation, @Nullable Servers servers, @Nullable Counter counter) {}

  record CrashedServer(long storedBytes, long groupCount) {}

  private @Nullable SharedJvmServers servers;

  private ServerHostMain() {}

  public static void main(String[] arguments) {
    ChildJvm.serveRequests(Request.class, new ServerHostMain()::handleRequest);
  }

  private Object handleRequest(Request request)
      throws IOException, InterruptedException, TimeoutException {
    return switch (request.operation()) {
      case START -> startServers(requireNonNull(request.servers()));
      case CRASH_FULLEST_SERVER -> {
        StorageStatistics storage = requireNonNull(servers).crashFullestServer().storage();
        yield new CrashedServer(storage.storedBytes(), storage.groupCount());
      }
      case SUM_COUNTER ->
          requireNonNull(servers)
              .sumStatistic(status -> status.counters().get(requireNonNull(request.counter())));
    };
  }

  private long startServers(Servers spec)
      throws IOException, InterruptedException, TimeoutException {
    servers =
        new SharedJvmServers(
            Address.parseList(spec.coordinators()), Path.of(spec.clusterKeyFile()));
    for (String name : spec.names()) {
      servers.startServer(
          name,
          Files.createDirectory(Path.of(spec.directory(), name)),
          new ThrottledFileAccess(new LocalFileAccess(true), DISK_BYTES_PER_SECOND));
    }
    servers.awaitRegistration();
    return spec.names().size();
  }
}
