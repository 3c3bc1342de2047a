# The plugin's buffers exceeded Spark's memory overhead

**Found by** an independent tester (a model), with `production/container-memory`. Executors with a heap of 2 GiB and 4 cores wrote two shuffles and joined them. Their peak resident size beyond the heap
was 509 to 533 MiB, and a container has 384. A cluster manager kills such an executor.

**Cause.** The totals followed the JVM's limit of direct memory, which is the heap size: 512 MiB for writes, 256 for reads and 64 of idle buffers. The container's limit is far lower.

## Where the memory goes

Native memory tracking shows 122 MiB for G1, about 65 for classes and symbols, 17 for code and 20 to 30 for the compiler. Without any buffer, the process has about 300 MiB beyond its heap, so about 80 are left.

| Variant, one run each | Peak beyond the heap, two executors (MiB) | Direct buffers (MiB) |
|---|---|---|
| Built-in shuffle | 345, 355; 426 in a run on busy cores | 20, 24 |
| 0.2.1 | 509 (the larger one) | |
| Totals of 16 MiB, and 8 MiB of idle buffers | 389, 377 | 61, 64 |
| The same, and 4 MiB for each read and writer | 339, 349 | 54, 58 |
| Totals of 4 MiB, and 1 MiB for each | 317, 316 | 34, 34 |
| **Totals of 16 MiB, 4 MiB for each read, compact pool** (two runs) | 340, 345; 358, 348 | 42 to 47 |
| The same with reads of 24 MiB | 364, 358 | 46, 39 |
| The same with writers of 4 MiB | 341, 340 | 44, 47 |
| The same with an overhead of 512 MiB | 423, 423 | 83, 82 |

A wrong guess was that the totals alone would do. With totals of 4 MiB, 34 were still allocated: Netty's pool gives each thread that needs a small buffer an arena with a chunk of 4 MiB, and has two arenas for each
processor. The client's pool now has chunks of 256 KiB. Servers keep Netty's default.

## Fix

`BufferSizes` subtracts 240 MiB and 5% of the heap from the overhead, and gives a quarter of the rest to writes and a quarter to reads. The other half is for Python workers and for what the buffers exceed their totals by.
Each total is at least 16 MiB, because the built-in shuffle takes as much. The new option `write.total-buffer-size` also limits the idle buffers, to half of it.

| Heap, with the default overhead | Each total |
|---|---|
| Up to 6 GiB | 16 MiB |
| 8 GiB | 42 MiB |
| 16 GiB | 144 MiB |

Rejected: taking the buffers from Spark's off-heap execution memory, which is off by default, and heap buffers, which cost a copy for each socket call.

**Tests.** `BufferSizesTest` and `ExecutorSettingsIT.buffersFitInTheDefaultMemoryOverhead`.

## Cost

One executor with a heap of 2 GiB, the default overhead, and six servers on an otherwise idle machine with 32 cores. 32 maps shuffle 800 MB of incompressible Kryo records over loopback. A job writes and reads them, and a second one only reads.
The commits before and after the change ran alternately: six runs with 4 cores, and three with 16. Each run is the median of three warm jobs. The table has the median and the range in ms.

| Cores | Partitions, record size | Job before | Job after | Read before | Read after |
|---|---|---|---|---|---|
| 4 | 32, 10 kB | 1,138 (1,030–1,414) | 1,238 (1,206–1,374) | 390 (369–409) | 421 (386–497) |
| 4 | 200, 1 kB | 1,422 (1,381–1,437) | 1,361 (1,306–1,404) | 682 (651–687) | 600 (582–628) |
| 16 | 32, 10 kB | 708 (686–784) | 1,078 (1,019–1,138) | 246 (238–249) | 283 (273–312) |
| 16 | 200, 1 kB | 799 (701–817) | 840 (776–893) | 282 (249–287) | 260 (246–270) |

All processes together used 15% more CPU time (665 s against 579 s). The worst case, 52% slower, has 16 writers with 1 MiB each; an executor with 16 cores usually has a heap that gives each 9 MiB.
Latency was not measured, because the machine could not delay packets. At most half of the write total is in flight, so 16 MiB allow 8 GB/s at a round trip of 1 ms, and 0.8 GB/s at 10 ms.

## Why 16 cores are slower, and what stays open

In CPU profiles of 20 such jobs, the extra time is in thread hand-offs: parking, unparking, `epoll` and its wake-ups rose from 132 to 469 of about 7,000 samples outside the compiler. Allocation did not rise.
A writer with a share of 1 MiB waits after nearly every push, and a reader without free memory fetches one small range at a time. No timer is involved, so the rate follows the bytes in flight.

The first job above, with 16 task slots, four servers and the driver on 8 cores of a busy machine. One run each, as the median of the last five of ten jobs. The first two rows write with equal settings, and so show the noise.

| Write total, read total, each read (MiB) | Map stage (ms) | Reduce stage | Executor CPU-s | Peak beyond the heap (MiB) |
|---|---|---|---|---|
| 16, 16, 4: the default | 1,163 | 557 | 4.4 | 558 |
| 16, 16, 1 | 755 | 355 | 3.9 | 578 |
| 32, 32, 2 | 959 | 416 | 4.0 | 668 |
| 64, 64, 4 | 727 | 280 | 3.3 | 779 |
| 512, 256, 24 | 676 | 415 | 3.2 | 1,261 |
| 0.2.1 | 601 | 283 | 3.0 | 1,161 |
| Built-in, which reads only local files here; five jobs | 491 | 267 | 4.0 | 420 |

A floor of 4 MiB for each core would restore most of the speed, but costs 200 MiB. It was rejected, because such an executor already exceeds the default overhead, with either shuffle. **The regression is open.**
The peak grows by about twice the totals. A fixed `MALLOC_MMAP_THRESHOLD_` lowered it by 51 MiB in one run, so part of that is the allocator's fragmentation.
Not built: payloads on the heap that are copied to a small direct buffer only when a socket takes them.

### Three attempts that were not kept

The same job with 16 slots in local mode and a heap of 2 GiB, beside four servers on 6 cores of a busy machine. The variants alternated in one JVM. Each column is one series, with the medians and ranges of 16 and 20 jobs in ms.

| Variant | Series 1 | Series 2 |
|---|---|---|
| Totals of 16 MiB: the default | 818 (761–1,740) | 655 (611–811) |
| A: unsaved bytes may use the half of a writer's share that its group buffers leave free | 806 (704–994) | |
| B: writers borrow the unused read total, up to 2 MiB each | | 609 (538–740) |
| A or B with C: a sort buffer of 256 KiB for each partition, for larger pushes | 760 (636–832) | 577 (526–708) |
| A with totals of 32 MiB | 717 (626–1,589) | |
| Totals of 512 and 256 MiB | 630 (528–1,878) | 499 (453–804) |

**B, the shared total, is 7% faster, but is not free.** The guess was that it would leave the peak unchanged, because the sum of the totals stays. A job's stages mostly write or read, though, so that sum was never reached.
In alternating runs of `MemoryOverheadIT`, the peak beyond the heap was 507, 484 and 519 MiB with B, and 457, 466 and 454 without. That worsens the overrun that kills executors. An overhead that covers it gives totals at which nothing is borrowed.

A is within the noise. C by itself gained 2% and 4% in two shorter series, also within the noise, and takes up to four times the execution memory. So the size of pushes was a wrong guess: the time follows the bytes in flight.

## The built-in shuffle in `container-memory`

The case is inconclusive, because its baseline exceeds the limit: on reserved cores, Faro took 344 MiB and the built-in shuffle 391. The cause is Spark's own fetch buffers, up to 48 MiB for each task and input.
In a copy of the case, the baseline took 385 and 393 MiB, and 323 and 335 with `spark.reducer.maxSizeInFlight=1m`. With that setting in its baseline, the case could decide.

A model that wrote none of this **accepts that replacement as equally strict**: Faro's settings, workload and limit are unchanged, and the baseline only decides whether a run counts.
With it the case passed three times on busy cores, on Spark 3.5, 4 and 3.5: Faro took 358, 360 and 360 MiB, and the baseline 310, 327 and 329.
`ExecutorSettingsIT.buffersFitInTheDefaultMemoryOverhead` is no replacement, because it measures only direct buffers.

`MemoryOverheadIT` is the expected failure for 16 cores. Its executor took 508 MiB beyond the heap on 24 shared cores, and 494 on two.
