package io.faro.testing.storage;

import io.faro.core.Durability;
import io.faro.core.Limits;
import io.faro.core.ShuffleKey;
import io.faro.core.block.AttemptSet;
import io.faro.core.block.BlockFormat;
import io.faro.core.block.BlockIndex;
import io.faro.core.placement.GroupPlacement;
import io.faro.core.runtime.SystemPlatform;
import io.faro.storage.BlockStore;
import io.faro.storage.LocalBlockStore;
import io.faro.storage.LocateQuery;
import io.faro.storage.LocateResult;
import io.faro.storage.PayloadSlice;
import io.faro.storage.StorageSettings;
import io.faro.storage.file.LocalFileAccess;
import io.faro.transport.net.NettyNetwork;
import io.faro.transport.net.Tls;
import io.netty.buffer.ByteBuf;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * Measures one store without a network: write and flush, read, restart, and a read with nothing in
 * the buffer. CPU time is that of the Java threads (no JIT or GC), less the time spent generating
 * blocks. See journal/storage-performance.md for the command.
 */
final class StoreBenchmark implements BlockStore.Listener {
  private static final int PUSH_BYTES = 1 << 20;

  private final List<Path> directories;
  private final long bufferBytes = Long.getLong("bufferMib", 256) << 20;
  private final int mapCount = Integer.getInteger("maps", 200);
  private final int partitionCount = Integer.getInteger("partitions", 100);
  private final int groupCount = Math.min(partitionCount, Integer.getInteger("groups", 4));
  private final int blockBytes = Integer.getInteger("blockBytes", 125_000);
  private final int threadCount = Integer.getInteger("threads", 4);
  private final boolean directIo = !Boolean.getBoolean("pageCache");
  private final long totalBytes = (long) mapCount * partitionCount * blockBytes;
  private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
  private final AtomicLong generatorNanos = new AtomicLong();
  private final SystemPlatform platform = new SystemPlatform();
  private final NettyNetwork network = new NettyNetwork(1, Tls.DISABLED);
  private BlockStore store;

  private StoreBenchmark(List<Path> directories) {
    this.directories = directories;
  }

  /** The arguments are empty data directories. */
  public static void main(String[] arguments) {
    StoreBenchmark benchmark =
        new StoreBenchmark(List.of(arguments).stream().map(Path::of).toList());
    benchmark.open("first start");
    for (int round = 0; round < Integer.getInteger("rounds", 1); round++) {
      benchmark.runRound(new ShuffleKey(round, 0));
    }
    benchmark.store.close();
    benchmark.network.close();
  }

  @Override
  public void onSpaceFreed() {}

  @Override
  public void onDataLost(String reason) {
    throw new AssertionError(reason);
  }

  private void runRound(ShuffleKey shuffle) {
    measure(
        "write",
        () -> {
          runInParallel(thread -> write(shuffle, thread));
          long dirtyBytes = store.getStatistics().dirtyBytes();
          long startNanos = System.nanoTime();
          store.flushAll().join();
          double seconds = (System.nanoTime() - startNanos) / 1e9;
          System.out.printf("last %.2f GB flushed in %.2f s | ", dirtyBytes / 1e9, seconds);
        });
    measure("read", () -> runInParallel(thread -> read(shuffle, thread)));
    if (Boolean.getBoolean("restart")) {
      store.close();
      open("crash recovery");
      store.stop(1).join();
      store.close();
      open("planned recovery");
      measure("cold read", () -> runInParallel(thread -> read(shuffle, thread)));
    }
    System.out.println();
    store.deleteApplication(shuffle.applicationId());
  }

  private void open(String phase) {
    directories.forEach(directory -> directory.toFile().mkdirs());
    StorageSettings settings = StorageSettings.of(directories, bufferBytes);
    store =
        LocalBlockStore.open(
                settings, platform, new LocalFileAccess(directIo), network.getAllocator(), this)
            .join();
    System.out.printf("%s %d ms | ", phase, store.getRecoveryResult().duration().toMillis());
  }

  private void write(ShuffleKey shuffle, int thread) {
    byte[] content = new byte[Math.max(PUSH_BYTES, blockBytes)];
    new Random(thread).nextBytes(content);
    ByteBuffer payload = ByteBuffer.allocateDirect(content.length).put(0, content);
    BlockFormat.Checksummer checksummer = new BlockFormat.Checksummer(shuffle, payload);
    int groupPartitions = (partitionCount + groupCount - 1) / groupCount;
    for (int map = thread; map < mapCount; map += threadCount) {
      for (int partition = 0; partition < partitionCount; ) {
        long startNanos = threads.getCurrentThreadCpuTime();
        List<PayloadSlice> slices = new ArrayList<>();
        int offset = 0;
        while (partition < partitionCount && offset + blockBytes <= content.length) {
          int start = partition / groupPartitions * groupPartitions;
          int end = Math.min(partitionCount, start + groupPartitions);
          int sliceOffset = offset;
          for (; partition < end && offset + blockBytes <= content.length; offset += blockBytes) {
            BlockFormat.writeHeader(
                payload, offset, map, partition++, 0, blockBytes - BlockFormat.HEADER_BYTES, true);
            checksummer.seal(offset);
          }
          slices.add(
              new PayloadSlice(
                  new GroupPlacement(0, start, end, 0, 0, List.of(), Durability.REPLICATED),
                  offset - sliceOffset));
        }
        generatorNanos.addAndGet(threads.getCurrentThreadCpuTime() - startNanos);
        while (!store.tryReserve(offset)) {
          LockSupport.parkNanos(2_000_000);
        }
        store.append(shuffle.applicationId(), slices, payload.slice(0, offset), false);
        store.release(offset);
      }
    }
  }

  private void read(ShuffleKey shuffle, int thread) {
    for (int partition = thread; partition < partitionCount; partition += threadCount) {
      long byteCount = 0;
      long cursor = 0;
      do {
        LocateQuery query =
            new LocateQuery(
                shuffle, List.of(partition, partition + 1), AttemptSet.ALL, PUSH_BYTES, cursor);
        LocateResult page = store.locate(query).join();
        byteCount += consume(page.inlineBlocks());
        int fetchBlocks = Limits.MAX_FETCH_BYTES / 2 / blockBytes;
        for (int index = 0; index < page.entries().size(); ) {
          BlockIndex entries = new BlockIndex();
          while (index < page.entries().size() && entries.size() < fetchBlocks) {
            entries.add(page.entries(), index++);
          }
          byteCount += consume(store.fetch(shuffle, entries).join());
        }
        cursor = page.nextCursor();
      } while (cursor != 0);
      if (byteCount != (long) mapCount * blockBytes) {
        throw new AssertionError("partition " + partition + " has " + byteCount + " bytes");
      }
    }
  }

  private static int consume(ByteBuf blocks) {
    int byteCount = blocks.readableBytes();
    blocks.release();
    return byteCount;
  }

  private void runInParallel(IntConsumer task) {
    IntStream.range(0, threadCount).parallel().forEach(task);
  }

  private long getCpuNanos() {
    return Arrays.stream(threads.getAllThreadIds()).map(threads::getThreadCpuTime).sum();
  }

  private void measure(String phase, Runnable task) {
    long startCpuNanos = getCpuNanos();
    long startNanos = System.nanoTime();
    task.run();
    double cpuNanos = getCpuNanos() - startCpuNanos - generatorNanos.getAndSet(0);
    double gigabytesPerSecond = (double) totalBytes / (System.nanoTime() - startNanos);
    System.out.printf(
        "%s %.2f GB/s %.3f CPU-s/GB | ", phase, gigabytesPerSecond, cpuNanos / totalBytes);
  }
}
