package io.faro.testing.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.faro.client.Application;
import io.faro.client.ApplicationInfo;
import io.faro.client.BlockBatch;
import io.faro.client.ClientSettings;
import io.faro.client.FaroClient;
import io.faro.client.MapWriter;
import io.faro.client.ReadRequest;
import io.faro.client.ShuffleHandle;
import io.faro.client.ShuffleReader;
import io.faro.client.ShuffleSpec;
import io.faro.core.Durability;
import io.faro.testing.support.SimulatedProcess;
import io.faro.transport.ProtoConversions;
import io.faro.transport.auth.Credential;
import io.faro.transport.auth.Principal;
import io.faro.transport.auth.Role;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** A client process whose shuffles have one partition and one attempt, which writes a text. */
final class SimulatedClient {
  /** A committed shuffle. */
  record Shuffle(ShuffleHandle handle, int locationHint) {}

  final SimulatedProcess process;
  final FaroClient client;
  private final SimulatedCluster cluster;

  SimulatedClient(SimulatedCluster cluster, String name) {
    this(cluster, name, ClientSettings.DEFAULTS);
  }

  SimulatedClient(SimulatedCluster cluster, String name, ClientSettings settings) {
    this.cluster = cluster;
    this.process = new SimulatedProcess(cluster.scheduler, name);
    this.client =
        new FaroClient(
            process, cluster.network.attach(process), process.newEventLoop("client"), settings);
  }

  Application registerApplication(SimulatedCluster target) {
    return registerApplication(target, () -> target.keyRing.issue(Principal.of(Role.CLIENT)));
  }

  Application registerApplication(SimulatedCluster target, Supplier<Credential> credential) {
    return cluster.await(
        "the registration",
        client.registerApplication(
            target.coordinators.getAddresses(),
            credential,
            new ApplicationInfo("test", "user", "", Durability.REPLICATED)));
  }

  Shuffle writeShuffle(Application application, int shuffleId, String text) {
    return writeShuffle(application.registerShuffle(newSpec(shuffleId)), text);
  }

  /** Registers a shuffle without pinned servers, which is placed as the split levels are. */
  ShuffleHandle registerUnpinnedShuffle(Application application, int shuffleId) {
    ShuffleHandle handle = application.registerShuffle(newSpec(shuffleId));
    return ShuffleHandle.create(
        newSpec(shuffleId),
        List.of(List.of()),
        handle.decodeCredential(),
        handle.getClusterMapVersion(),
        ProtoConversions.encodeClusterMap(handle.decodeClusterMap()));
  }

  private static ShuffleSpec newSpec(int shuffleId) {
    return new ShuffleSpec(shuffleId, 1, 0, Durability.REPLICATED);
  }

  Shuffle writeShuffle(ShuffleHandle handle, String text) {
    MapWriter writer = client.newWriter(handle, 0);
    writer.write(0, UTF_8.encode(text));
    return new Shuffle(handle, cluster.await("the commit", writer.commit()).locationHint());
  }

  String readShuffle(Shuffle shuffle) {
    return cluster.await("the read", startRead(shuffle));
  }

  CompletableFuture<String> startRead(Shuffle shuffle) {
    ReadRequest request = ReadRequest.newBuilder().addStream(0, shuffle.locationHint, 0).build();
    return startRead(shuffle.handle, request);
  }

  CompletableFuture<String> startRead(ShuffleHandle handle, ReadRequest request) {
    return readBatches(client.newReader(handle, request), new StringBuilder());
  }

  static CompletableFuture<String> readBatches(ShuffleReader reader, StringBuilder text) {
    return reader
        .readBatch()
        .thenCompose(
            (Optional<BlockBatch> next) -> {
              if (next.isEmpty()) {
                return CompletableFuture.completedFuture(text.toString());
              }
              try (BlockBatch batch = next.get()) {
                while (batch.nextBlock()) {
                  text.append(UTF_8.decode(batch.getPayload()));
                }
              }
              return readBatches(reader, text);
            });
  }
}
