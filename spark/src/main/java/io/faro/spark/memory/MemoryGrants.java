package io.faro.spark.memory;

import java.io.Serializable;
import java.util.Arrays;
import java.util.SortedMap;
import java.util.stream.LongStream;
import org.apache.spark.memory.MemoryMode;

/**
 * The execution memory that Spark has granted to one map attempt. It determines where the attempt's
 * sorts and aggregations spill. Immutable.
 */
public final class MemoryGrants implements Serializable {
  private static final long serialVersionUID = 1L;

  private static final int HEADER_LENGTH = 3;

  /**
   * The page size and the peaks on and off the heap, then the ascending ids of the requests that
   * were not granted in full, and then the bytes that each of them got.
   */
  final long[] values;

  MemoryGrants(long[] values) {
    this.values = values;
  }

  MemoryGrants(
      long pageBytes,
      long peakOnHeapBytes,
      long peakOffHeapBytes,
      SortedMap<Long, Long> grantedBytesByRequestId) {
    LongStream.Builder builder =
        LongStream.builder().add(pageBytes).add(peakOnHeapBytes).add(peakOffHeapBytes);
    grantedBytesByRequestId.keySet().forEach(builder::add);
    grantedBytesByRequestId.values().forEach(builder::add);
    this.values = builder.build().toArray();
  }

  long getPageBytes() {
    return values[0];
  }

  long getPeakBytes(MemoryMode mode) {
    return values[mode == MemoryMode.ON_HEAP ? 1 : 2];
  }

  /** Returns how many of {@code requestedBytes} the attempt got for this request. */
  long getGrantedBytes(long requestId, long requestedBytes) {
    int requestCount = (values.length - HEADER_LENGTH) / 2;
    int index = Arrays.binarySearch(values, HEADER_LENGTH, HEADER_LENGTH + requestCount, requestId);
    return index < 0 ? requestedBytes : Math.min(requestedBytes, values[index + requestCount]);
  }
}
