package io.faro.client;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.faro.core.Address;
import io.faro.core.Durability;
import io.faro.core.placement.ClusterMap;
import io.faro.core.placement.Member;
import io.faro.testing.support.Scheduler;
import io.faro.testing.support.SimulatedNetwork;
import io.faro.testing.support.SimulatedProcess;
import io.faro.transport.Methods;
import io.faro.transport.ProtoConversions;
import io.faro.transport.auth.KeyRing;
import io.faro.transport.auth.Principal;
import io.faro.transport.proto.ClusterMapResponse;
import io.faro.transport.rpc.RpcServer;
import io.faro.transport.rpc.RpcService;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;

/** The real client against {@link ScriptedServer}s, in simulated time. Each server is a domain. */
abstract class ClientTestBase {
  static final long APPLICATION_ID = 5;
  static final int SHUFFLE_ID = 9;
  static final Duration SECOND = Duration.ofSeconds(1);
  static final long WRITE_BUFFER_BYTES = 16 << 10;
  static final long READ_BUFFER_BYTES = 12 << 10;
  static final int MAX_PUSH_BYTES = 2 << 10;

  final Scheduler scheduler = new Scheduler(1);
  final SimulatedNetwork network = new SimulatedNetwork(scheduler);
  final KeyRing keyRing = KeyRing.generate(scheduler.getRandom());
  final SimulatedProcess clientProcess = new SimulatedProcess(scheduler, "client");
  final SimulatedNetwork.Host clientHost = network.attach(clientProcess);
  final FaroClient client = newClient();
  final List<ScriptedServer> servers = new ArrayList<>();
  final List<MapCommit> commits = new ArrayList<>();
  ClusterMap clusterMap = ClusterMap.EMPTY;
  ShuffleHandle handle;

  /** Applies to the servers that start later. */
  long sessionMemoryBytes = 1L << 30;

  /** The bytes written so far, by partition and attempt id. */
  final Map<Integer, Map<Long, String>> writtenStreams = new TreeMap<>();

  private final List<FaroClient> otherClients = new ArrayList<>();
  private final List<Address> coordinatorAddresses = new ArrayList<>();

  @AfterEach
  void checkBuffersAreReleased() {
    client.close();
    otherClients.forEach(FaroClient::close);
    scheduler.runFor(SECOND);
    assertThat(clientHost.getAllocatedBytes()).as("unreleased bytes").isZero();
  }

  /** Returns a client that has no connection and knows no failure. */
  FaroClient newOtherClient() {
    otherClients.add(newClient());
    return otherClients.get(otherClients.size() - 1);
  }

  /** Starts servers 1 to {@code serverCount}, and a shuffle of one group on servers 1, 2 and 3. */
  void startCluster(int serverCount, Durability durability) {
    IntStream.rangeClosed(1, serverCount)
        .forEach(serverId -> servers.add(new ScriptedServer(this, serverId)));
    publishClusterMap();
    createHandle(
        durability, List.of(IntStream.rangeClosed(1, Math.min(3, serverCount)).boxed().toList()));
  }

  void startCluster(int serverCount) {
    startCluster(serverCount, Durability.REPLICATED);
  }

  void createHandle(Durability durability, List<List<Integer>> pinnedServerIds) {
    handle =
        ShuffleHandle.create(
            new ShuffleSpec(SHUFFLE_ID, 4, 0, durability),
            pinnedServerIds,
            keyRing.issue(Principal.ofApplication(APPLICATION_ID)),
            coordinatorAddresses,
            /* diskBytesPerSecond= */ 0,
            clusterMap.getVersion(),
            ProtoConversions.encodeClusterMap(clusterMap));
  }

  /** Starts a coordinator that serves only the cluster map. Later handles name it. */
  SimulatedProcess startMapCoordinator() {
    Address address = new Address("coordinator" + coordinatorAddresses.size(), 1);
    coordinatorAddresses.add(address);
    SimulatedProcess process = new SimulatedProcess(scheduler, address.host());
    RpcService service =
        new RpcService().handle(Methods.GET_CLUSTER_MAP, call -> call.respond(newMapResponse()));
    try {
      new RpcServer(process, network.attach(process), () -> keyRing, service).listen(address);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return process;
  }

  ClusterMapResponse newMapResponse() {
    return ClusterMapResponse.newBuilder()
        .setMemberList(ProtoConversions.encodeClusterMap(clusterMap))
        .build();
  }

  /** Gives the servers a new cluster map, which lists the current {@link #servers}. */
  void publishClusterMap() {
    publishClusterMap(
        server ->
            new Member(
                server.serverId, server.getAddress(), server.serverId, Member.Status.ACTIVE, 0));
  }

  void publishClusterMap(Function<ScriptedServer, Member> toMember) {
    clusterMap =
        new ClusterMap(clusterMap.getVersion() + 1, servers.stream().map(toMember).toList());
  }

  ScriptedServer getServer(int serverId) {
    return servers.stream().filter(server -> server.serverId == serverId).findFirst().orElseThrow();
  }

  List<Integer> listHolderIds() {
    return servers.stream()
        .filter(server -> !server.blocks.isEmpty())
        .map(server -> server.serverId)
        .toList();
  }

  /** Drops all packets from and to a server, until the result is run. */
  Runnable isolateServer(int serverId) {
    String host = getServer(serverId).host;
    return network.partition(
        (source, destination) -> source.equals(host) || destination.equals(host));
  }

  void writeRandomBytes(MapWriter writer, long attemptId, int partition, int byteCount) {
    byte[] bytes = new byte[byteCount];
    scheduler.getRandom().nextBytes(bytes);
    writer.write(partition, ByteBuffer.wrap(bytes));
    if (byteCount > 0) {
      writtenStreams
          .computeIfAbsent(partition, key -> new TreeMap<>())
          .merge(attemptId, HexFormat.of().formatHex(bytes), String::concat);
    }
  }

  /** Writes {@code byteCount} bytes to each of partitions 0 to 2, and starts the commit. */
  CompletableFuture<MapCommit> startAttempt(long attemptId, int byteCount) {
    MapWriter writer = client.newWriter(handle, attemptId);
    for (int partition = 0; partition < 3; partition++) {
      writeRandomBytes(writer, attemptId, partition, byteCount);
    }
    CompletableFuture<MapCommit> commit = writer.commit();
    commit.thenAccept(commits::add);
    return commit;
  }

  MapCommit commitAttempt(long attemptId, int byteCount) {
    return await(startAttempt(attemptId, byteCount), SECOND);
  }

  /** Returns the request for a range of partitions of the attempts in {@link #commits}. */
  ReadRequest newRequest(int startPartition, int endPartition) {
    CommitRegistry registry = new CommitRegistry(commits.size(), handle.getPartitionCount());
    IntStream.range(0, commits.size())
        .forEach(mapIndex -> registry.commit(mapIndex, commits.get(mapIndex)));
    return registry.takeSnapshot().newReadRequest(startPartition, endPartition);
  }

  RecordedRead startRead(FaroClient readingClient) {
    RecordedRead read = new RecordedRead(readingClient.newReader(handle, newRequest(0, 4)));
    read.readToEnd();
    return read;
  }

  /** Checks that {@code read} ends within {@code timeout} with exactly the committed bytes. */
  void assertComplete(RecordedRead read, Duration timeout) {
    await(read.result, timeout);
    StringBuilder expected = new StringBuilder();
    writtenStreams.forEach(
        (partition, streams) ->
            streams.forEach(
                (attemptId, bytes) -> {
                  if (commits.stream().anyMatch(commit -> commit.attemptId() == attemptId)) {
                    expected
                        .append(partition)
                        .append('/')
                        .append(attemptId)
                        .append(':')
                        .append(bytes)
                        .append('\n');
                  }
                }));
    assertThat(read.output.toString()).isEqualTo(expected.toString());
  }

  <T> T await(CompletableFuture<T> future, Duration timeout) {
    assertThat(scheduler.runUntil(future::isDone, timeout)).as("done within %s", timeout).isTrue();
    return future.join();
  }

  <E extends Throwable> E awaitFailure(
      CompletableFuture<?> future, Duration timeout, Class<E> type) {
    return type.cast(
        requireNonNull(
            await(future.handle((value, failure) -> failure), timeout), "expected " + type));
  }

  Replication getReplication() {
    return Replication.WRITER;
  }

  ClientSettings getSettings() {
    ClientSettings defaults = ClientSettings.DEFAULTS;
    return new ClientSettings(
        WRITE_BUFFER_BYTES,
        READ_BUFFER_BYTES,
        MAX_PUSH_BYTES,
        defaults.writeTimeout(),
        defaults.readTimeout(),
        defaults.requestTimeout(),
        getReplication());
  }

  private FaroClient newClient() {
    return new FaroClient(
        clientProcess, clientHost, clientProcess.newEventLoop("client"), getSettings());
  }

  /** Records each stream of a read as a line of {@code partition/attempt:hex}. */
  static final class RecordedRead {
    final ShuffleReader reader;
    final StringBuilder output = new StringBuilder();
    final CompletableFuture<Void> result = new CompletableFuture<>();

    RecordedRead(ShuffleReader reader) {
      this.reader = reader;
    }

    CompletableFuture<Void> readOneBatch() {
      return reader
          .readBatch()
          .thenAccept(batch -> batch.ifPresentOrElse(this::record, () -> result.complete(null)))
          .whenComplete(
              (ignored, failure) -> {
                if (failure != null) {
                  result.completeExceptionally(failure.getCause());
                }
              });
    }

    void readToEnd() {
      if (!result.isDone()) {
        readOneBatch().thenRun(this::readToEnd);
      }
    }

    private void record(BlockBatch batch) {
      try (batch) {
        while (batch.nextBlock()) {
          if (batch.getSequence() == 0) {
            output
                .append(batch.getPartition())
                .append('/')
                .append(batch.getAttemptId())
                .append(':');
          }
          byte[] payload = new byte[batch.getPayload().remaining()];
          batch.getPayload().get(payload);
          output.append(HexFormat.of().formatHex(payload)).append(batch.isLast() ? "\n" : "");
        }
      }
    }
  }
}
