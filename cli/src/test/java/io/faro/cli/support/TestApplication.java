package io.faro.cli.support;

import static org.assertj.core.api.Assertions.assertThat;

import io.faro.client.Application;
import io.faro.client.ApplicationInfo;
import io.faro.client.Blocking;
import io.faro.client.BlockingReader;
import io.faro.client.BlockingWriter;
import io.faro.client.ClientOptions;
import io.faro.client.CommitRegistry;
import io.faro.client.FaroClient;
import io.faro.client.MapCommit;
import io.faro.client.MapWriter;
import io.faro.client.ShuffleHandle;
import io.faro.client.ShuffleSpec;
import io.faro.core.Durability;
import io.faro.core.config.Configuration;
import io.faro.transport.auth.Credential;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/** An application that writes seeded shuffles through the Java client, and checks every byte. */
public final class TestApplication implements AutoCloseable {
  private static final int MAP_COUNT = 3;
  private static final int PARTITION_COUNT = 24;
  private static final int MAX_OPEN_WRITERS = 256;
  private static final int STREAM_BYTES = 8_192;

  /** Makes the client spread a shuffle over every server. */
  private static final long ESTIMATED_BYTES = 1L << 40;

  private static final long JOB_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final FaroClient client;
  private final Application application;
  private final Durability durability;
  private final AtomicInteger nextShuffleId = new AtomicInteger();

  /** A shuffle whose maps have committed. */
  public record Shuffle(int id, ShuffleHandle handle, CommitRegistry commits, int streamBytes) {}

  /** Jobs that run until {@link #close}, which throws the first failure. */
  public interface Load extends AutoCloseable {}

  public TestApplication(Map<String, String> clientProperties, String name) throws IOException {
    Configuration configuration = Configuration.parse(clientProperties, ClientOptions.ALL);
    Credential credential = Credential.load(configuration.get(ClientOptions.CREDENTIAL_FILE));
    client = FaroClient.open(configuration);
    durability = configuration.get(ClientOptions.DURABILITY);
    try {
      application =
          Blocking.await(
              client.registerApplication(
                  configuration.get(ClientOptions.COORDINATORS),
                  () -> credential,
                  new ApplicationInfo(name, "alice", "engine-id-7", durability)));
    } catch (IOException e) {
      client.close();
      throw e;
    }
  }

  public long getId() {
    return application.getApplicationId();
  }

  public Shuffle writeShuffle() throws IOException {
    return writeShuffle(STREAM_BYTES);
  }

  /** Writes {@code streamBytes} from each of 3 maps to each of 24 partitions. */
  public Shuffle writeShuffle(int streamBytes) throws IOException {
    return writeShuffleOf(this, streamBytes);
  }

  /** Writes a shuffle that belongs to {@code owner}, through this application's client. */
  public Shuffle writeShuffleOf(TestApplication owner) throws IOException {
    return writeShuffleOf(owner, STREAM_BYTES);
  }

  private Shuffle writeShuffleOf(TestApplication owner, int streamBytes) throws IOException {
    int shuffleId = owner.nextShuffleId.getAndIncrement();
    ShuffleHandle handle =
        owner.application.registerShuffle(
            new ShuffleSpec(shuffleId, PARTITION_COUNT, ESTIMATED_BYTES, durability));
    CommitRegistry commits = new CommitRegistry(MAP_COUNT, PARTITION_COUNT);
    for (int mapIndex = 0; mapIndex < MAP_COUNT; mapIndex++) {
      try (BlockingWriter writer = new BlockingWriter(client.newWriter(handle, mapIndex))) {
        for (int partition = 0; partition < PARTITION_COUNT; partition++) {
          writer.write(
              partition,
              generateStream(shuffleId, mapIndex, partition, streamBytes),
              0,
              streamBytes);
        }
        commits.commit(mapIndex, writer.commit());
      }
    }
    return new Shuffle(shuffleId, handle, commits, streamBytes);
  }

  /** Writes {@code shuffleCount} shuffles of one byte, and returns the id of the first. */
  public int writeTinyShuffles(int shuffleCount) {
    int firstId = nextShuffleId.getAndAdd(shuffleCount);
    Deque<CompletableFuture<MapCommit>> commits = new ArrayDeque<>();
    for (int shuffleId = firstId; shuffleId < firstId + shuffleCount; shuffleId++) {
      MapWriter writer =
          client.newWriter(
              application.registerShuffle(new ShuffleSpec(shuffleId, 1, 1, durability)), 0);
      writer.write(0, ByteBuffer.allocate(1));
      commits.add(writer.commit().whenComplete((commit, failure) -> writer.close()));
      if (commits.size() > MAX_OPEN_WRITERS) {
        commits.remove().join();
      }
    }
    commits.forEach(CompletableFuture::join);
    return firstId;
  }

  /** Deletes consecutive shuffles at once, and waits until the coordinators have recorded that. */
  public void deleteShuffles(int firstId, int shuffleCount) {
    IntStream.range(firstId, firstId + shuffleCount)
        .mapToObj(shuffleId -> application.deleteShuffle(shuffleId, MAP_COUNT))
        .toList()
        .forEach(CompletableFuture::join);
  }

  public void end() {
    application.end().join();
  }

  /** Reads {@code shuffle}, and fails unless it has each written byte exactly once. */
  public void verifyShuffle(Shuffle shuffle) throws IOException {
    verifyShuffle(shuffle, () -> {});
  }

  /** As {@link #verifyShuffle(Shuffle)}, and runs {@code beforeStream} while the read is open. */
  public void verifyShuffle(Shuffle shuffle, Runnable beforeStream) throws IOException {
    List<String> streamIds = new ArrayList<>();
    try (BlockingReader reader =
        new BlockingReader(
            client.newReader(
                shuffle.handle(),
                shuffle.commits().takeSnapshot().newReadRequest(0, PARTITION_COUNT)))) {
      while (reader.nextStream()) {
        beforeStream.run();
        streamIds.add(reader.getAttemptId() + "/" + reader.getPartition());
        assertThat(reader.openStream().readAllBytes())
            .isEqualTo(
                generateStream(
                    shuffle.id(),
                    reader.getAttemptId(),
                    reader.getPartition(),
                    shuffle.streamBytes()));
      }
    }
    assertThat(streamIds).hasSize(MAP_COUNT * PARTITION_COUNT).doesNotHaveDuplicates();
  }

  /** Starts jobs that each write a shuffle, and read and delete the previous one. */
  public Load startLoad() {
    AtomicBoolean stopRequested = new AtomicBoolean();
    FutureTask<Void> task =
        new FutureTask<>(
            () -> {
              Shuffle previous = writeShuffle();
              do {
                Shuffle next = writeShuffle();
                verifyShuffle(previous);
                application.deleteShuffle(previous.id(), MAP_COUNT);
                previous = next;
                LockSupport.parkNanos(JOB_INTERVAL_NANOS);
              } while (!stopRequested.get());
              return null;
            });
    new Thread(task, "load").start();
    return () -> {
      stopRequested.set(true);
      task.get(10, TimeUnit.MINUTES);
    };
  }

  @Override
  public void close() {
    client.close();
  }

  private static byte[] generateStream(
      int shuffleId, long attemptId, int partition, int byteCount) {
    byte[] bytes = new byte[byteCount];
    new Random((shuffleId * (long) MAP_COUNT + attemptId) * PARTITION_COUNT + partition)
        .nextBytes(bytes);
    return bytes;
  }
}
