# The Spark writer and reader

All figures are the CPU time of one Spark 3.5.9 JVM in local mode with 8 task slots, against 6 servers:
the median of 3 alternating runs after a warm-up, with the range. Server CPU is not included. The
32-core machine was shared, at a load average from 100 to 500, so wall times are left out and
differences under about 15% are noise.

## Problem

Spark's contract suggests one serialization stream and one codec stream per block. With 2,000 maps and
2,000 partitions, that is 4 million of each for 250 bytes apiece. The opposite extreme is a record of
hundreds of megabytes.

## Design

- A task has one serialization stream if the serializer is relocatable (Kryo, SQL rows). Java
  serialization keeps one per partition, and Spark's memory manager bounds their number. Buffering the
  objects instead, as Spark's sort writer does, is wrong for inputs that reuse a mutable object.
- Serialized bytes go into one buffer in arrival order, and a counting sort groups them by partition
  when it is full. A partition is a byte stream, so the buffer may drain in the middle of a record,
  and a large record needs no extra memory.
- The bytes are cut into chunks of up to 128 KiB, compressed with LZ4's block call: no stream object,
  no second checksum, and a header of 2 to 6 bytes. Other codecs and encryption use one stream per chunk.

In the first profile of the 2,000 x 2,000 shape, draining the buffer, with sorting, compression and the
copy to the client, was 6% of the samples. The costs were elsewhere.

## Changes

| Change | Evidence | Own gain |
|---|---|---|
| Own serializer for SQL rows, same format | Spark's takes about 7 uncontended locks per row in buffered streams: over half of the samples | 60 million 24-byte rows: 28.2 (27.3-35.4) to 19.3 (19.0-30.9) CPU-s |
| Read the map statuses directly | `getMapSizesByExecutorId` was 9% of the 2,000 x 2,000 profile | One partition of 100,000 maps: 155 ms to 11 ms, including the request that it builds |
| One Kryo pool per shuffle and process | Each task built a Kryo instance: 17% of the same profile | Not timed by itself |
| Skip compression after chunks that do not shrink | LZ4 was 8% of the profile with incompressible data | None: 1.5 GB took 7.9 (7.2-8.1) without and 8.0 (7.3-8.4) CPU-s with it. **Reverted.** |

The 155 ms were self-inflicted. Each attempt's location holds its own digest, and Spark groups blocks
by location in a hash map; with 1,000 distinct locations the same call takes 19 ms.

Pooling the buffer's pages between tasks was not built: garbage collection pauses were about 25 ms, one
or two per 1.5 GB job.

## Beside the built-in shuffle

| Workload | Built-in, CPU-s | Faro, CPU-s |
|---|---|---|
| 1.5 GB, 60 x 200, built-in with `bypassMergeThreshold=0` | 9.5 (8.8-9.7) | 7.9 (7.2-8.1) |
| 60 million rows, 24 x 200, likewise | 40.7 (40.6-49.1) | 19.3 (19.0-30.9) |
| 10 MB, 10 x 10 | 0.37 (0.32-0.37) | 0.21 (0.20-0.25) |
| Skewed join of 8 million rows, with map-range reads | 29.3 (28.5-32.0) | 12.9 (11.7-18.5) |
| The same size with local reads, 200 x 2,000 | 23.1 (23.1-25.8) | 11.8 (11.1-12.5) |
| Four compressible rows of 200 MB | 1.55 (1.53-1.56) | 1.32 (1.24-1.52) |

Up to 200 partitions, the built-in default opens one file per map and partition, which was costly on
this machine: the first workload took 25.6 CPU-s that way. The 10 MB and skewed rows use that default
and so flatter Faro. The last four Faro figures include the reverted change. The side-by-side run of the
2,000 x 2,000 shape timed out and gave no figure.

## Driver memory

100,000 maps x 20,000 partitions, every block nonempty, with statuses registered directly in the
driver's tracker:

| Locations | Heap | Serialized for executors |
|---|---|---|
| 1,000 executors, as with the built-in shuffle | 27 MB | 0.51 MB |
| Faro: one per attempt | 43 MB | 0.83 MB |

Faro keeps nothing else per map on the driver. The serialized dependency, with Faro's handle for 6
servers, was 2.5 KB.

## What is left

In the profile of small SQL rows, serializing, buffering and compressing are 28% of the samples and
reading is 13%. The rest is Spark's own operators.
