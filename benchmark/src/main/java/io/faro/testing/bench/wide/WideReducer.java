package io.faro.testing.bench.wide;

import io.faro.client.Application;
import io.faro.client.ApplicationInfo;
import io.faro.client.BlockBatch;
import io.faro.client.Blocking;
import io.faro.client.ClientOptions;
import io.faro.client.FaroClient;
import io.faro.client.MapCommit;
import io.faro.client.MapWriter;
import io.faro.client.ReadRequest;
import io.faro.client.ShuffleHandle;
import io.faro.client.ShuffleReader;
import io.faro.client.ShuffleSpec;
import io.faro.core.Durability;
import io.faro.core.Hashing;
import io.faro.core.Limits;
import io.faro.core.config.Configuration;
import io.faro.core.runtime.Futures;
import io.faro.testing.harness.BenchCluster;
import io.faro.testing.scenario.Percentiles;
import io.faro.testing.scenario.Report;
import io.faro.transport.Methods;
import io.faro.transport.auth.Credential;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Option;

/**
 * One reducer of a 50 TB shuffle: a partition of 100,000 maps and 2.5 GB, on two server processes.
 * The maps run in waves and interleave their blocks, so each map's blocks are in many runs.
 */
public final class WideReducer {
  private static final Logger LOG = LoggerFactory.getLogger(WideReducer.class);
  private static final int BYTES_PER_MAP = 25_000;
  private static final int MAPS_PER_WAVE = 10_000;
  private static final int PATTERN_OFFSET_COUNT = 1 << 20;
  private static final int HEAP_SAMPLE_INTERVAL_BYTES = 250_000_000;
  private static final int WARM_UP_READ_COUNT = 8;

  /** It gives runs of 8 MiB, which is one partition's part of a run on a full-size server. */
  private static final String BUFFER_SIZE = "512m";

  @SuppressWarnings("ArrayRecordComponent") // Boxed hints would count as the reducer's heap.
  private record Shuffle(ShuffleHandle handle, int[] locationHints) {}

  private record Read(
      double firstByteSeconds, double seconds, double serverCpuSeconds, long maxHeapBytes) {}

  @Option(names = "--reducer-maps", description = "The maps of REDUCER, which write 25 KB each.")
  private int mapCount = 100_000;

  @Option(names = "--reducer-blocks-per-map", description = "The blocks of each map of REDUCER.")
  private int blocksPerMap = 17;

  @Option(names = "--reducer-runs", description = "The shuffles that REDUCER writes and reads.")
  private int runCount = 3;

  private final byte[] pattern = new byte[PATTERN_OFFSET_COUNT + BYTES_PER_MAP];
  private long wrongAnswerCount;

  /** Starts its own servers. The times are those of each shuffle's first read. */
  public void measure(Report report, long seed) throws IOException, InterruptedException {
    Limits.checkRange("--reducer-maps", mapCount, 1, Integer.MAX_VALUE / 2 - 4);
    Limits.checkRange("--reducer-blocks-per-map", blocksPerMap, 1, BYTES_PER_MAP);
    Limits.checkRange("--reducer-runs", runCount, 1, 1000);
    new SplittableRandom(seed).nextBytes(pattern);
    try (BenchCluster cluster =
        BenchCluster.start(
            null,
            spec ->
                spec.serverCount(2).coordinatorCount(1).serverOption("buffer-size", BUFFER_SIZE))) {
      Configuration configuration =
          Configuration.parse(cluster.getClientProperties(), ClientOptions.ALL);
      try (FaroClient client = FaroClient.open(configuration)) {
        measureReads(cluster, client, registerApplication(client, configuration), report);
      }
    }
    report.addJobCounts(wrongAnswerCount, 0, 0);
  }

  private void measureReads(
      BenchCluster cluster, FaroClient client, Application application, Report report)
      throws IOException {
    // It exceeds the buffer too, so that the compiler sees the path through the disk.
    Shuffle warmUpShuffle = writeShuffle(client, application, runCount, (2 * mapCount + 4) / 5);
    for (int index = 0; index < WARM_UP_READ_COUNT; index++) {
      readShuffle(cluster, client, warmUpShuffle, false);
    }
    Blocking.await(application.deleteShuffle(runCount, mapCount));
    List<Read> reads = new ArrayList<>();
    for (int shuffleId = 0; shuffleId < runCount; shuffleId++) {
      Shuffle shuffle = writeShuffle(client, application, shuffleId, mapCount);
      cluster.callServers(Methods.FLUSH);
      Read read = readShuffle(cluster, client, shuffle, false);
      LOG.info("Reducer: {}", read);
      reads.add(read);
      if (shuffleId == runCount - 1) {
        long heapBytes = readShuffle(cluster, client, shuffle, true).maxHeapBytes();
        report.put("reducer_heap_mb", heapBytes / 1e6).expectAtMost(20);
      }
      Blocking.await(application.deleteShuffle(shuffleId, mapCount));
    }
    report.put("first_byte_s", computeMedian(reads, Read::firstByteSeconds)).expectAtMost(0.2);
    report.put("reducer_s", computeMedian(reads, Read::seconds));
    report.put("reducer_server_cpu_s", computeMedian(reads, Read::serverCpuSeconds));
  }

  private static Application registerApplication(FaroClient client, Configuration configuration)
      throws IOException {
    Credential credential = Credential.load(configuration.get(ClientOptions.CREDENTIAL_FILE));
    return Blocking.await(
        client.registerApplication(
            configuration.get(ClientOptions.COORDINATORS),
            () -> credential,
            new ApplicationInfo("wide-reducer", "bench", "", Durability.REPLICATED)));
  }

  private Shuffle writeShuffle(
      FaroClient client, Application application, int shuffleId, int attemptCount)
      throws IOException {
    ShuffleHandle handle =
        application.registerShuffle(new ShuffleSpec(shuffleId, 1, 0, Durability.REPLICATED));
    int[] locationHints = new int[attemptCount];
    for (int firstId = 0; firstId < attemptCount; firstId += MAPS_PER_WAVE) {
      List<MapWriter> writers =
          IntStream.range(firstId, Math.min(attemptCount, firstId + MAPS_PER_WAVE))
              .mapToObj(attemptId -> client.newWriter(handle, attemptId))
              .toList();
      for (int block = 0; block < blocksPerMap; block++) {
        int start = block * BYTES_PER_MAP / blocksPerMap;
        int end = (block + 1) * BYTES_PER_MAP / blocksPerMap;
        List<CompletableFuture<Void>> saves = new ArrayList<>();
        for (int index = 0; index < writers.size(); index++) {
          MapWriter writer = writers.get(index);
          writer.write(0, getExpectedBytes(firstId + index, start, end - start));
          saves.add(
              end < BYTES_PER_MAP
                  ? writer.flush()
                  : writer.commit().thenAccept(commit -> recordHint(commit, locationHints)));
        }
        Blocking.await(Futures.allOf(saves));
      }
    }
    return new Shuffle(handle, locationHints);
  }

  private static void recordHint(MapCommit commit, int[] locationHints) {
    locationHints[(int) commit.attemptId()] = commit.locationHint();
  }

  /** Reads and checks every byte. Sampling the heap, which includes the request, takes time. */
  private Read readShuffle(
      BenchCluster cluster, FaroClient client, Shuffle shuffle, boolean samplesHeap)
      throws IOException {
    long startHeapBytes = measureLiveHeapBytes();
    ReadRequest request = newRequest(shuffle);
    double startCpuSeconds = cluster.getServerCpuSeconds();
    long startNanos = System.nanoTime();
    long firstByteNanos = 0;
    long maxHeapBytes = 0;
    long nextSampleBytes = 0;
    long byteCount = 0;
    try (ShuffleReader reader = client.newReader(shuffle.handle(), request)) {
      for (Optional<BlockBatch> next = Blocking.await(reader.readBatch());
          next.isPresent();
          next = Blocking.await(reader.readBatch())) {
        firstByteNanos = byteCount == 0 ? System.nanoTime() - startNanos : firstByteNanos;
        if (samplesHeap && byteCount >= nextSampleBytes) {
          maxHeapBytes = Math.max(maxHeapBytes, measureLiveHeapBytes() - startHeapBytes);
          nextSampleBytes += HEAP_SAMPLE_INTERVAL_BYTES;
        }
        try (BlockBatch batch = next.get()) {
          byteCount = checkBatch(batch, byteCount);
        }
      }
    }
    wrongAnswerCount += byteCount == (long) request.getStreamCount() * BYTES_PER_MAP ? 0 : 1;
    return new Read(
        firstByteNanos / 1e9,
        (System.nanoTime() - startNanos) / 1e9,
        cluster.getServerCpuSeconds() - startCpuSeconds,
        maxHeapBytes);
  }

  private static ReadRequest newRequest(Shuffle shuffle) {
    ReadRequest.Builder request = ReadRequest.newBuilder();
    for (int attemptId = 0; attemptId < shuffle.locationHints().length; attemptId++) {
      request.addStream(attemptId, shuffle.locationHints()[attemptId], 0);
    }
    return request.build();
  }

  /** Compares the blocks with the partition's bytes from {@code offset}, and returns their end. */
  private long checkBatch(BlockBatch batch, long offset) {
    long endOffset = offset;
    while (batch.nextBlock()) {
      ByteBuffer payload = batch.getPayload();
      int start = (int) (endOffset % BYTES_PER_MAP);
      int length = Math.min(payload.remaining(), BYTES_PER_MAP - start);
      if (!payload.equals(getExpectedBytes(endOffset / BYTES_PER_MAP, start, length))) {
        wrongAnswerCount++;
      }
      endOffset += payload.remaining();
    }
    return endOffset;
  }

  private ByteBuffer getExpectedBytes(long attemptId, int start, int length) {
    int patternOffset = Math.floorMod(Hashing.combine(0, attemptId), PATTERN_OFFSET_COUNT);
    return ByteBuffer.wrap(pattern, patternOffset + start, length);
  }

  private static long measureLiveHeapBytes() {
    System.gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }

  private static double computeMedian(List<Read> reads, ToDoubleFunction<Read> getter) {
    return new Percentiles(reads.stream().mapToDouble(getter)).getPercentile(50);
  }
}
