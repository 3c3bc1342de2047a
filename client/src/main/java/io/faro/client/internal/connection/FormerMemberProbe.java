package io.faro.client.internal.connection;

import io.faro.core.placement.Member;
import io.faro.core.runtime.Futures;
import io.faro.transport.rpc.Notification;
import io.faro.transport.rpc.RpcClient;
import io.faro.transport.rpc.RpcConnection;
import io.faro.transport.rpc.RpcException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Finds out whether a removed or replaced server still runs. Such a server exits only when the
 * members have its blocks, so until then no block is known to be lost. Confined to the client's
 * loop.
 */
public final class FormerMemberProbe {
  private final ServerTable table;
  private final RpcClient rpcClient;
  private final Map<Member, CompletableFuture<Boolean>> pendingProbes = new HashMap<>();

  FormerMemberProbe(ServerTable table, RpcClient rpcClient) {
    this.table = table;
    this.rpcClient = rpcClient;
  }

  /** Passes one of {@code formerMembers} that may be running to {@code onDone}, on the loop. */
  public void findRunning(List<Member> formerMembers, Consumer<Optional<Member>> onDone) {
    if (formerMembers.isEmpty()) {
      onDone.accept(Optional.empty());
      return;
    }
    List<CompletableFuture<Boolean>> probes =
        formerMembers.stream()
            .map(member -> pendingProbes.computeIfAbsent(member, this::startProbe))
            .toList();
    table
        .getContext()
        .runOnCompletion(
            Futures.allOf(probes),
            (ignored, failure) -> {
              int index = probes.stream().map(CompletableFuture::join).toList().indexOf(true);
              onDone.accept(index < 0 ? Optional.empty() : Optional.of(formerMembers.get(index)));
            });
  }

  private CompletableFuture<Boolean> startProbe(Member formerMember) {
    CompletableFuture<Boolean> running = new CompletableFuture<>();
    table
        .getContext()
        .runOnCompletion(
            rpcClient.connect(formerMember.address(), Notification.Listener.NONE),
            (connection, failure) -> {
              pendingProbes.remove(formerMember);
              if (failure == null) {
                connection.close();
                running.complete(isFormerProcess(formerMember, connection));
              } else {
                running.complete(RpcException.from(failure).lacksSocket());
              }
            });
    return running;
  }

  /**
   * The address may now lead to another server, or to a successor to which 0.2.1 gave the same id.
   */
  private boolean isFormerProcess(Member formerMember, RpcConnection connection) {
    ServerLink successor = table.findLink(formerMember.serverId());
    RpcConnection current = successor == null ? null : successor.getConnection();
    return connection.getServerId() == formerMember.serverId()
        && (current == null || current.getIncarnation() != connection.getIncarnation());
  }
}
