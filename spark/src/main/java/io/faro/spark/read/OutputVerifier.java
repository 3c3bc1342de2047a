package io.faro.spark.read;

import io.faro.client.BlockingReader;
import io.faro.client.FaroException;
import io.faro.client.ReadRequest;
import io.faro.spark.shuffle.PartitionLayout;
import io.faro.spark.shuffle.TaskShuffle;
import java.io.IOException;
import java.io.OutputStream;
import org.apache.spark.scheduler.MapStatus;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Checks a map output by reading it, because a search of the indexes misses corrupt blocks. */
public final class OutputVerifier {
  private static final Logger LOG = LoggerFactory.getLogger(OutputVerifier.class);

  private OutputVerifier() {}

  /** Returns whether every block arrives. Like any read, it waits for unavailable servers. */
  public static boolean isReadable(TaskShuffle shuffle, MapStatus status) throws IOException {
    int partitionCount = shuffle.handle().dependency().partitioner().numPartitions();
    PartitionLayout layout = new PartitionLayout(partitionCount);
    ReadRequest request =
        new MapOutputs(new MapStatus[] {status})
            .createRequest(layout, layout.listInStoredOrder(0, partitionCount));
    try (BlockingReader reader =
        new BlockingReader(
            shuffle.client().newReader(shuffle.handle().getClientHandle(), request),
            shuffle.context()::killTaskIfInterrupted)) {
      reader.openConcatenatedStreams().transferTo(OutputStream.nullOutputStream());
      return true;
    } catch (FaroException e) {
      LOG.warn(
          "Cannot read attempt {} of shuffle {}: {}",
          status.mapId(),
          shuffle.handle().shuffleId(),
          e.toString());
      return false;
    }
  }
}
