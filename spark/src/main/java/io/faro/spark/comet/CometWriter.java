package io.faro.spark.comet;

import io.faro.spark.codec.ChunkEncoder;
import io.faro.spark.shuffle.DigestMode;
import io.faro.spark.shuffle.FaroShuffleHandle;
import io.faro.spark.shuffle.PartitionLayout;
import io.faro.spark.shuffle.TaskShuffle;
import io.faro.spark.write.MapUpload;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.spark.scheduler.MapStatus;
import org.apache.spark.shuffle.IndexShuffleBlockResolver;
import org.apache.spark.shuffle.ShuffleWriteMetricsReporter;
import org.apache.spark.shuffle.ShuffleWriter;
import org.jspecify.annotations.Nullable;
import scala.Option;
import scala.Product2;
import scala.collection.Iterator;

/**
 * Writes one map attempt of a Comet exchange. Comet's own writer creates a local file, which is
 * pushed to Faro and deleted, or stays as the output of a shuffle that has fallen back.
 */
public final class CometWriter<K, V> extends ShuffleWriter<K, V> {
  private static final int COPY_BUFFER_BYTES = 64 << 10;

  private final ShuffleWriter<K, V> localWriter;
  private final IndexShuffleBlockResolver resolver;
  private final TaskShuffle shuffle;
  private final FaroShuffleHandle handle;
  private final PartitionLayout layout;
  private final long mapId;
  private final ShuffleWriteMetricsReporter metrics;

  /** Null in a fallback. */
  private @Nullable MapStatus status;

  public CometWriter(
      ShuffleWriter<K, V> localWriter,
      IndexShuffleBlockResolver resolver,
      TaskShuffle shuffle,
      long mapId,
      ShuffleWriteMetricsReporter metrics) {
    this.localWriter = localWriter;
    this.resolver = resolver;
    this.shuffle = shuffle;
    this.handle = shuffle.handle();
    this.layout = new PartitionLayout(handle.dependency().partitioner().numPartitions());
    this.mapId = mapId;
    this.metrics = metrics;
  }

  @Override
  public void write(Iterator<Product2<K, V>> records) throws IOException {
    boolean keepsFile = false;
    try {
      localWriter.write(records);
      try (LocalMapOutput output = new LocalMapOutput(handle.dependency(), resolver, mapId)) {
        if (handle.getPlacement().isBuiltIn()) {
          handle.reportDigest(shuffle.context(), mapId, computeDigest(output));
          keepsFile = true;
        } else {
          status = uploadOutput(output);
        }
      }
    } finally {
      if (!keepsFile) {
        deleteLocalFiles();
      }
    }
  }

  private void deleteLocalFiles() throws IOException {
    resolver.removeDataByMap(handle.shuffleId(), mapId);
    // Comet's native writer leaves this file behind if its task fails or is killed.
    Files.deleteIfExists(Path.of(resolver.getDataFile(handle.shuffleId(), mapId) + ".tmp"));
  }

  private MapStatus uploadOutput(LocalMapOutput output) throws IOException {
    // Comet's writer has already counted the bytes.
    MapUpload upload = new MapUpload(shuffle, mapId, byteCount -> {}, metrics);
    try (upload) {
      long startNanos = System.nanoTime();
      ChunkEncoder encoder = new ChunkEncoder(shuffle.format().withoutCompression(), upload);
      encoder.expectBytes(output.getByteCount(), true);
      byte[] buffer = new byte[COPY_BUFFER_BYTES];
      for (int partition : output.listNonEmptyPartitions(layout)) {
        encoder.startPartition(layout.toStoredPartition(partition));
        try (InputStream frames = output.openPartition(partition)) {
          for (int count = frames.read(buffer); count >= 0; count = frames.read(buffer)) {
            encoder.append(buffer, 0, count);
          }
        }
        encoder.finishPartition(true);
      }
      // The servers save the blocks during the computation of the digest.
      upload.startFlush();
      metrics.incWriteTime(System.nanoTime() - startNanos);
      return upload.commit(computeDigest(output), 0);
    } catch (IOException | RuntimeException e) {
      upload.reportFailure(e);
      throw e;
    }
  }

  private long computeDigest(LocalMapOutput output) throws IOException {
    if (handle.getDigestMode() == DigestMode.NONE) {
      return 0;
    }
    FrameDigest digest = new FrameDigest(FrequencyTables.findColumns(handle.dependency()));
    for (int partition : output.listNonEmptyPartitions(layout)) {
      shuffle.context().killTaskIfInterrupted();
      try (InputStream frames = output.openPartition(partition)) {
        digest.addFrames(partition, frames);
      }
    }
    return digest.getValue();
  }

  @Override
  public Option<MapStatus> stop(boolean success) {
    Option<MapStatus> localStatus = localWriter.stop(success);
    return success && status != null ? Option.apply(status) : localStatus;
  }

  @Override
  public long[] getPartitionLengths() {
    return localWriter.getPartitionLengths();
  }
}
