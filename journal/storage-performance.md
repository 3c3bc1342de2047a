# Storage performance

## Method

`StoreBenchmark` drives one store without a network: 4 threads, 2 directories on one virtual disk.

```
mvn -q -pl testing -am package -DskipTests
java -XX:MaxDirectMemorySize=4g -cp 'testing/target/test-classes:testing/target/lib/*' \
  -DbufferMib=2048 -Dmaps=2000 -Dpartitions=667 -DblockBytes=274 -Drounds=5 \
  io.faro.testing.storage.StoreBenchmark DIR1 DIR2
```

Other properties: `groups`, `threads`, `pageCache=true`, `restart=true`. CPU figures are CPU-s per GB of
one copy, in Java threads, without JIT and GC, after a warm-up round. A server's cost with two copies is
twice the write plus the read.

**All figures come from a shared 32-core AMD EPYC virtual machine at a load average of 40 to 520.**
Variants ran alternately, so their ratios are more reliable than the absolute values, and rates are not
the disk's limits. Nothing was measured on an idle machine.

## 250-byte blocks: memory latency

The first version left blocks in arrival order and sorted only the index. I expected about 100 ns for
each block gathered. The profile gave 200 to 400 ns for each of three passes: header scan, flush and
read. Two runs of each step, reading from the buffer:

| Version | Write and flush | Read |
|---|---|---|
| Sort only the index | 3.38, 3.27 | 1.74, 1.68 |
| + load 32 blocks ahead, as a software prefetch | 2.86, 3.20 | 1.18, 1.27 |
| + load pages ahead of the header scan | 2.75, 2.48 | 1.38, 1.51 |
| + headers in one array, radix sort of packed keys | 2.67, 2.45 | 1.46, 1.45 |

Prefetching only moved the wait: its scattered loads still took 260 ns for each block, against 50 ns for
sequential ones. So I removed it, and sorted the blocks themselves, in place, in windows that fit the CPU
cache. A partition's blocks then form extents that are copied whole.

| Version | Write and flush | Read |
|---|---|---|
| Sort only the index | 2.84, 2.97 | 1.19, 1.65 |
| 512 KiB windows | 1.90, 1.52 | 0.83, 0.84 |
| **1 MiB windows** | 1.60, 1.56 | 0.78, 0.80 |
| 4 MB windows | 2.12, 1.94 | 0.51, 0.45 |

## Reads from disk

A 256 MiB buffer, and data 5 times (large) or 3 times (tiny) its size. Ranges of 9 and 6 rounds.

| Version | 125 KB blocks | 250-byte blocks |
|---|---|---|
| Search and load on the disk's threads | 0.60-0.86 | 2.59-3.25 |
| + search cached indexes on the calling thread | 0.64-0.83 | not run alone |
| + read extents of 64 KiB or more straight into the response | 0.51-0.69 | 2.16-2.80 |

The first change is within the noise for large blocks. It also keeps index-only locates, which repair
makes, out of a slow disk's queue.

## Direct I/O or the page cache

Same runs. The page cache figures are favourable: every read hit it, with no limit on its size, and the
kernel's writeback threads are not counted. `sendfile` was not built, because blocks from disk are
verified before they are sent.

| | Write and flush | Read | Two copies (midpoints) |
|---|---|---|---|
| 125 KB blocks, **direct** | 0.64-0.82 | 0.51-0.69 | 2.1 |
| 125 KB blocks, page cache | 1.02-1.49 | 0.33-0.49 | 2.9 |
| 250-byte blocks, **direct** | 1.82-1.99 | 2.16-2.80 | 6.3 |
| 250-byte blocks, page cache | 2.54-2.93 | 1.14-1.53 | 6.8 |

Direct I/O is the default: it costs less in total, and does not cache what the buffer already holds.
Reads that hit the page cache were 2 to 5 times faster, so `direct-io=false` stays for machines with
spare memory.

## Tried without adopting

125 KB blocks, write and flush, 6 rounds each. The default took 0.38-0.50.

| Change | Result |
|---|---|
| 512 KiB writes, to keep the staging buffer in the L2 cache | 0.52-0.58: the system calls cost more |
| 4 MiB writes | 0.44-0.49: no gain over 2 MiB |
| `-XX:UseAVX=2` | 0.49-0.55 |
| Huge pages (`GLIBC_TUNABLES=glibc.malloc.hugetlb=1`) | 0.40-0.44, but first use of the buffer took 4.4 against 1.5 in one run |

`-XX:MaxInlineLevel=4 -XX:FreqInlineSize=60 -XX:InlineSmallCode=600`, meant to cut JIT time, gave
2.01-2.27 for 250-byte blocks against 1.78-2.36. Tenfold C2 thresholds lowered a whole cluster's
`throughput --shape large --size 2g` from 4.8 to 4.0 in one run each. Neither is enough evidence to
change the defaults.

## Growth and recovery

| Case | Result |
|---|---|
| 1 million and 10 million 100-byte blocks | Write and flush 3.9-4.8 and 3.3 |
| Opening a store of 10 million blocks, in a warm JVM | 30-43 ms after a crash, 18-21 ms after a planned stop |
| 10,000 maps into each of 4 partitions, 10 KB blocks | 1.1-1.5 GB/s from disk |
| 200,000 partitions, 25 maps, 100-byte blocks | Write and flush 2.6; **0.5 ms of CPU to read each 3 KB partition** |
| 16 GiB buffer, 11.9 GB written | Start 101 ms; recovery 125 ms after a crash and 61 ms after a stop; 2.1 GB/s from disk |
| Flush with a 16 GiB and a 4 GiB buffer | 1.41 GB/s and 0.71-0.89 GB/s |
| Four parallel direct `dd` writers before, between and after those two | 1.39, 0.85 and 0.43 GB/s |

The flush ran at about the speed of `dd`, but other disk users varied too much to state a percentage.

## What remains

The targets of 1.5 and 2.5 CPU-s/GB for the whole server were not met in these conditions. In cluster
profiles after the warm-up runs:

| Shape | Server CPU-s/GB, profiler on | JIT compiler | Sockets | Store |
|---|---|---|---|---|
| large, 3 GB | 6.4 | 35% | 21% | 23% |
| tiny | 13.2 | 26% | 15% | about 40% |

- The store's share for large blocks is three copies (append 4.6%, flush staging 7.2%, read 3.7%), the
  direct write (4.9%) and the checksum (2.1%). Writing pages in arrival order would remove the staging
  copy, but would make each block a separate disk read. Sending straight from the buffer would let a
  slow reader pin whole runs. Neither was built.
- With very many small partitions, each read from disk is one direct read for each run, with no
  read-ahead. A cache of recently read 64 KiB ranges would serve neighbouring partitions.
