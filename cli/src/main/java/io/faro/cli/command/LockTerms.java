package io.faro.cli.command;

import io.faro.transport.proto.AcquireLockRequest;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Option;

/** The options of a new lock. */
final class LockTerms {
  @Option(
      names = "--ttl",
      paramLabel = "DURATION",
      description =
          "How long the servers may be down before their data is repaired elsewhere. Default:"
              + " the coordinators' restart-timeout.")
  Duration timeToLive = Duration.ZERO;

  @Option(names = "--reason", paramLabel = "TEXT", description = "Shown by 'faro status'.")
  String reason = "";

  AcquireLockRequest createRequest(List<String> servers) {
    return AcquireLockRequest.newBuilder()
        .addAllServers(servers)
        .setTtlMillis(timeToLive.toMillis())
        .setReason(reason)
        .build();
  }
}
