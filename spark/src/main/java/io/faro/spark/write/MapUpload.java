package io.faro.spark.write;

import io.faro.client.BlockingWriter;
import io.faro.client.MapCommit;
import io.faro.client.MapWriter;
import io.faro.spark.codec.ChunkEncoder;
import io.faro.spark.compat.SparkVersions;
import io.faro.spark.driver.DriverClient;
import io.faro.spark.read.OutputVerifier;
import io.faro.spark.shuffle.FaroShuffleHandle;
import io.faro.spark.shuffle.MapLocations;
import io.faro.spark.shuffle.PartitionLayout;
import io.faro.spark.shuffle.TaskShuffle;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.LongConsumer;
import org.apache.spark.scheduler.MapStatus;
import org.apache.spark.shuffle.ShuffleWriteMetricsReporter;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Pushes the encoded partitions of one map attempt, by their stored numbers. Not thread-safe. */
public final class MapUpload implements ChunkEncoder.Sink, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(MapUpload.class);

  private final TaskShuffle shuffle;
  private final FaroShuffleHandle handle;
  private final long mapId;
  private final LongConsumer byteCounter;
  private final ShuffleWriteMetricsReporter metrics;
  private final DriverClient driver;
  private final MapWriter asyncWriter;
  private final BlockingWriter clientWriter;

  /** By stored partition, what the column layout has saved. */
  private final long[] savedBytes;

  private long[] partitionLengths = new long[0];

  /** {@code byteCounter} gets the length of each write, and {@code metrics} the commit's time. */
  public MapUpload(
      TaskShuffle shuffle,
      long mapId,
      LongConsumer byteCounter,
      ShuffleWriteMetricsReporter metrics) {
    this.shuffle = shuffle;
    this.handle = shuffle.handle();
    this.mapId = mapId;
    this.byteCounter = byteCounter;
    this.metrics = metrics;
    this.driver = new DriverClient(handle, shuffle.context());
    this.savedBytes = new long[handle.dependency().partitioner().numPartitions()];
    this.asyncWriter = shuffle.client().newWriter(handle.getClientHandle(), mapId);
    this.clientWriter = new BlockingWriter(asyncWriter, driver::checkWriteWait);
  }

  @Override
  public void expectBytes(long byteCount) {
    clientWriter.expectBytes(byteCount);
  }

  @Override
  public void write(int partition, ByteBuffer chunk, int savedByteCount, boolean last)
      throws IOException {
    int length = chunk.remaining();
    clientWriter.write(partition, chunk);
    savedBytes[partition] += savedByteCount;
    driver.recordWriteProgress();
    if (last) {
      clientWriter.finishPartition(partition);
    }
    byteCounter.accept(length);
  }

  /** Pushes the buffered bytes without waiting. {@link #commit} reports a failure. */
  public void startFlush() {
    asyncWriter.flush();
  }

  /**
   * Returns when every block is saved. If {@code digest} violates the seal, it returns the map's
   * lost output instead, or fails if that is still unreadable.
   */
  public MapStatus commit(long digest, long rowChecksum) throws IOException {
    if (!handle.acceptsDigest(shuffle.context(), digest)) {
      close();
      Optional<MapStatus> lostOutput = driver.fetchLostOutput();
      if (lostOutput.isPresent() && OutputVerifier.isReadable(shuffle, lostOutput.get())) {
        LOG.info(
            "Attempt {} of shuffle {} violates the seal, and restores the readable attempt {}",
            mapId,
            handle.shuffleId(),
            lostOutput.get().mapId());
        handle.reportRestoredOutput(shuffle.context(), lostOutput.get());
        return lostOutput.get();
      }
    }
    handle.reportDigest(shuffle.context(), mapId, digest);
    long startNanos = System.nanoTime();
    MapCommit commit = clientWriter.commit();
    metrics.incWriteTime(System.nanoTime() - startNanos);
    PartitionLayout layout = new PartitionLayout(savedBytes.length);
    partitionLengths =
        Arrays.stream(layout.listStoredPartitions())
            .mapToLong(stored -> commit.bytesPerPartition()[stored] + savedBytes[stored])
            .toArray();
    return SparkVersions.createMapStatus(
        MapLocations.create(handle.getPlacement(), commit.locationHint(), digest),
        partitionLengths,
        mapId,
        rowChecksum);
  }

  /**
   * Returns the size of each of Spark's partitions without the column layout. Adaptive execution's
   * thresholds assume compressed rows, so smaller sizes would give each reducer more rows.
   */
  public long[] getPartitionLengths() {
    return partitionLengths;
  }

  /** Lets the driver move the shuffle to the fallback if {@code failure} calls for it. */
  public void reportFailure(Exception failure) {
    driver.reportWriteFailure(failure);
  }

  /** Aborts the attempt unless it has committed. */
  @Override
  public void close() {
    clientWriter.close();
  }
}
