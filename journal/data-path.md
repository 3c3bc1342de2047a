# The CPU cost of the data path

The targets are 1.5 server CPU-s/GB for `bin/faro-bench throughput --shape large` and 2.5 for
`--shape tiny`. **Both are missed, at 4.9 and 7.4.** This note has the roofline, the
profiles, and the attempts. None of these attempts was kept; the earlier gains are in
[storage-performance.md](storage-performance.md) and [transport.md](transport.md).

Two 32-core virtual machines were used. **A** is an AMD EPYC of family 25 that ran nothing else, though
its host had other tenants; each experiment had a new instance, whose CPU family was checked only for
the roofline. **B** is an AMD EPYC of family 26 at a load average of 60 to 350. Figures are
from A unless marked, on JDK 17, with default durability, checksums and authentication.

## Result

The tag `baseline` and commit `b1d8c4b`, alternately, three times each, without a profiler. The baseline
was given the same number of warm-up runs. No run had a wrong answer or a failed job.

| Shape | Field | `baseline` | `b1d8c4b` |
|---|---|---|---|
| `large` | Server CPU-s/GB | 4.54, 5.29, 5.39 | 4.56, 4.87, 5.23 |
| | ... in the first run of new JVMs | 12.2, 10.0, 10.0 | 9.4, 9.6, 9.6 |
| | Client CPU-s/GB | 3.76, 3.83, 3.62 | 3.67, 3.57, 3.69 |
| | GB/s with the final flush | 1.33, 1.04, 1.04 | 1.16, 1.11, 1.14 |
| | Job time, s | 2.18, 2.07, 2.47 | 2.45, 2.37, 2.42 |
| `tiny` | Server CPU-s/GB | 8.04, 7.95, 7.32 | 7.22, 7.41, 8.13 |
| | ... in the first run of new JVMs | 46, 36, 35 | 36, 37, 40 |
| | Client CPU-s/GB | 6.52, 6.48, 6.28 | 6.35, 6.29, 7.06 |
| | GB/s with the final flush | 0.34, 0.35, 0.34 | 0.37, 0.35, 0.32 |
| | Job time, s | 2.25, 1.92, 1.96 | 1.86, 1.87, 2.06 |
| `small` | Job time, ms | 13.9, 13.3, 13.5 | 13.1, 13.5, 14.0 |

After the warm-up, the ranges overlap in every row: there is no gain over the baseline, which already had
the window sort. The figures below are higher, because they were taken with a profiler attached.

## Roofline

For each byte of a job, two servers receive it, verify it, copy it into the buffer and copy it out for
the flush. One server copies it into a response and sends it. A single-purpose Java loop timed each
step, with 2 MiB transfers and 256 MiB of memory for each thread. CPU-s/GB, ranges of two measurements:

| Step | Count | 1 thread | 16 threads |
|---|---|---|---|
| Receive over loopback | 2 | 0.18-0.23 | 0.39-0.51 |
| CRC32C (0.21-0.27 at 16 threads if the data is not cached) | 2 | 0.05-0.07 | 0.06 |
| Copy into the buffer | 2 | 0.09-0.10 | 0.31-0.34 |
| Copy out of the buffer | 3 | 0.06-0.09 | 0.20-0.21 |
| Send over loopback | 1 | 0.27-0.29 | 0.58-0.79 |
| **Server total, without disk system calls** | | **1.1-1.4** | **2.7-3.2** |
| Client: two sends, one receive, two checksums, one copy | | 0.9-1.0 | 2.0-2.6 |

I had expected a copy to cost the same at any concurrency. It costs three times as much with 16 threads,
presumably because they wait for the same memory, and waiting counts as CPU time. The benchmark runs 16
tasks and six servers on one machine, so its roofline is twice the target for large blocks, and above
the target for tiny ones. With `--task-slots 4 --clients 1`, `large` took 4.1 instead of 6.0
(both with the profiler, on different instances).

## Profiles

async-profiler on all servers during the measured runs, after the warm-up:

| Part | `large`, 6.0 CPU-s/GB | `tiny`, 9.5 CPU-s/GB |
|---|---|---|
| Socket reads, writes and `epoll_wait`, in the kernel | 28% | 20% |
| Copies of blocks | 29% | 22% |
| Checksums | 8% | 4% |
| Direct writes, in the kernel | 4% | 2% |
| JIT compiler | 13% | 18% |
| The rest: requests, Netty and, for `tiny`, sorting and indexing 8 million blocks | 18% | 34% |

For `large`, the steps of the roofline take 3.9 CPU-s/GB. No single function remains to be removed.

| Age of the JVM | `large` | `tiny` |
|---|---|---|
| First run: class loading, JIT, first use of the buffer's memory | 19 | 47 |
| Measured runs (5 to 7, and 6 to 10) | 6.0 | 9.5 |
| The same without the compiler's threads: an estimate of the steady state | 5.2 | 7.8 |

A true steady state was not reached: the compiler still took 12% in runs 6 to 15 of `tiny`.

## Attempts

Where variants are separated by "against", they mostly ran at the same time, which raises all of their
figures but gives them the same noise. Repeated runs of one variant differ by about 10%.

| Change | Result | Decision |
|---|---|---|
| Copy runs of small blocks into index order once, instead of sorting 1 MiB windows in place | One store on B: write 1.45 against 1.95, read 0.43 against 1.08. Cluster on A: 10.2, 13.0 and 11.5 against 9.5, 12.6 and 11.9, and jobs took 12 to 17% longer | Reverted |
| Gather a flush's extents in source order | One store on B: copies fell from 0.81 to 0.42, and ordering them cost 0.37 | Rejected |
| Twentyfold C2 invocation thresholds, with huge pages | The compiler's share of `large` fell from 13% to 3%, but unoptimized code took its place: 6.5 after 6.0 | Rejected |
| `-XX:MaxInlineLevel=5 -XX:FreqInlineSize=100 -XX:InlineSmallCode=800` | `tiny`: the first five runs took 116 CPU-s against 158, but runs 11 to 15 took 12.1 against 11.2 | Rejected: a server runs for weeks |
| Huge pages (`GLIBC_TUNABLES=glibc.malloc.hugetlb=1`) and `-XX:MaxHeapFreeRatio=100` | `tiny`: 11.5 against 13.0 in one run. On B, first use of memory took up to five times as long | Not the default: the gain is near the noise, and the effect on restarts is unmeasured |
| `-XX:UseAVX=2`, `-XX:MaxVectorSize=32`, `-XX:AVX3Threshold=0` | Copy loops on B: no consistent gain | Rejected |

The sorted copy was the instructive failure. It replaces scattered reads with one more pass over
memory. That is cheaper for one store alone, but in a cluster all servers sort at once, when the reads
start, and the first reads wait for it. It was not timed in a cluster on B.

## `sendfile` and read-ahead

One thread on B sent a 512 MiB file over loopback in 2 MiB transfers, four times:

| Method | Sender's CPU-s/GB | Receiver's |
|---|---|---|
| **Direct read, checksum, send** | 0.44-0.58 | 0.20-0.23 |
| Read from the page cache, checksum, send | 0.33-0.41 | 0.19-0.23 |
| `sendfile` from the page cache, no checksum | 0.33-0.41 | 0.24-0.26 |

`sendfile` saves about 0.15 for each GB that is read from disk. It needs writes through the page cache,
which cost about 0.5 more for each of two copies, and it skips verification. It was not built. A network
card may favour it more than loopback does.

Opening a file and making one direct read cost about 40 µs of CPU on B, for 4 KiB and 64 KiB alike. So
read-ahead could serve 20 partitions of 3 KB for the price of one, but on a disk limited by bandwidth it
multiplies the cost of reads that are not adjacent. It was not built.

## What could close the gap

- Sending responses from the buffer's pages would remove one of the five copies. Pages would need
  reference counts, so that a slow reader pins only what it reads.
- Writing large blocks in arrival order, straight from aligned pages, would remove two more. It needs a
  new segment format, and makes each block a separate disk read.

Together they would lower the roofline at 16 threads to about 2.1-2.6, still above the target.
