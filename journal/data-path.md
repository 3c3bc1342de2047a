# The CPU cost of the data path

The targets are 1.5 server CPU-s/GB for `bin/faro-bench throughput --shape large` and 2.5 for
`--shape tiny`. **Both are missed, at 4.3 and 8.6.** This note has the roofline, the
profiles, the changes and the failed attempts. Earlier gains are in
[storage-performance.md](storage-performance.md) and [transport.md](transport.md).

Two 32-core virtual machines were used. **A** is an AMD EPYC of family 25 that ran nothing else, though
its host had other tenants; each experiment had a new instance, whose CPU family was checked only for
the roofline. **B** is an AMD EPYC of family 26 at a load average of 60 to 350. Figures are
from A unless marked, on JDK 17, with default durability, checksums and authentication.

## Result

The tag `baseline` and commit `5cd0c3c`, alternately, with the same number of warm-up runs. The last four runs of
`large` are from a second instance, and were added because the first four suggested a lower rate. The host became
busier in the third and fourth pair. No run had a wrong answer or a failed job.

| Shape | Field | `baseline` | `5cd0c3c` |
|---|---|---|---|
| `large` | Server CPU-s/GB | 5.21, 4.92, 5.66, 5.58; 5.44, 5.82, 5.03, 4.71 | 4.85, 4.63, 5.76, 5.81; 5.09, 4.35, 4.28, 4.46 |
| | Client CPU-s/GB | 3.98, 3.72, 4.57, 3.43; 3.86, 4.03, 3.46, 3.28 | 3.38, 3.30, 3.89, 4.12; 3.70, 3.05, 3.04, 3.15 |
| | GB/s with the final flush | 1.30, 1.19, 0.89, 1.15; 1.11, 1.08, 1.21, 1.25 | 1.01, 1.04, 0.83, 0.77; 1.09, 1.05, 1.10, 1.10 |
| | 12 direct `dd` writers afterwards, GB/s | 2.51, 1.96, 1.80, 1.99 | 2.26, 2.10, 1.51, 1.72 |
| | Job time, s | 2.11, 2.45, 2.95, 2.20; 2.41, 2.55, 2.39, 2.20 | 2.68, 2.58, 2.52, 3.45; 2.65, 2.53, 2.20, 2.26 |
| `tiny` | Server CPU-s/GB | 7.44, 7.62, 9.70, 10.31 | 7.64, 7.33, 9.66, 10.53 |
| | Client CPU-s/GB | 6.62, 6.48, 9.00, 9.08 | 6.55, 6.47, 8.14, 10.54 |
| | GB/s with the final flush | 0.38, 0.34, 0.27, 0.26 | 0.43, 0.41, 0.33, 0.30 |
| | Job time, s | 1.98, 1.97, 2.35, 2.36 | 1.49, 1.45, 1.93, 2.21 |
| `small` | Server CPU-s/GB | 8.85, 9.65, 12.66, 14.35 | 6.59, 6.96, 6.37, 8.94 |
| | Job time, ms | 14.3, 13.1, 18.0, 21.7 | 12.4, 14.5, 12.6, 19.0 |

At the median, `large` takes 11% less server CPU and 12% less client CPU, though the ranges overlap. `tiny` jobs are
21% shorter at the same CPU cost. `large` with the final flush is slower in all eight pairs, by 11% at the median;
the cause was [the scenario](#the-pause-between-runs). The disk limits that rate: two copies are 89 to 110% of `dd`, so write size and queue depth
were left alone. The first three changes below gave 1.21, 1.04 and 1.11 against 1.28, 1.15 and 0.99.

Release 0.1.0 (`64e59f7`) against `527a760`, alternately, `large`: 1.35, 1.05 and 1.04 GB/s against 1.11, 1.01 and 0.96, so
again slower in each pair. Server CPU-s/GB were 4.79, 4.75 and 4.75 against 4.47, 4.39 and 4.17; the client's 3.71, 3.63 and
3.43 against 3.15, 3.21 and 3.12. 
### The pause between runs

The guess was the order of execution, because the newer commit had always run second. Four rounds in a Latin square, on one
instance of A, refuted it. GB/s of `large` with the final flush:

| Product | Wait for the previous run's deletion | Rounds 1 to 4 | Median |
|---|---|---|---|
| Release 0.1.0 | Through heartbeats | 1.11, 1.26, 1.22, 1.28 | 1.24 |
| `59085fc` with the earlier flush | Polls the servers | 1.22, 1.03, 0.99, 1.06 | 1.04 |
| The same | Through heartbeats | 1.28, 1.29, 1.40, 1.21 | 1.29 |

The scenario had changed to polling in order to time the deletion. A server reports a shuffle's bytes as gone at once, and
removes its files at the next maintenance tick, so the next run shared the disk with the removal of 10 GB. The heartbeat's delay had
hidden that. The scenario now pauses for 1 s, and gave 1.26, 1.27 and 1.19. The product had not regressed.

## Changes

| Change | Own gain |
|---|---|
| Responses share the buffer's pages, which have reference counts | B, both variants at once, three times. Profile samples of loading and sending, over those of receiving and appending: 0.63, 0.57, 0.57 against 0.83, 0.80, 0.77. Serving costs 26% less, and the send itself hardly more. Not resolvable in the total by itself. |
| `SO_RCVLOWAT` of up to 512 KiB while a payload arrives | `large` at 2 GB, both variants at once. CPU-s of I/O threads per run: 5.2, 6.3, 4.8 against 5.8, 6.6, 5.3, with 11 to 29% fewer wake-ups. None for `tiny`. |
| The allocator keeps buffers until they have been unused for 10 to 20 s | Page faults and zeroing of new buffers were 12% of the client's profile on B. Client CPU-s/GB on B: 1.81, 1.76, 2.01 against 1.97, 2.01, 2.01, which is within the noise. |
| These three together | `large`: server 4.94, 4.82, 4.86 against 5.33, 5.42, 4.83; client 3.55, 3.49, 3.33 against 3.90, 4.00, 3.76 |
| The first read of a shuffle indexes all of its runs, one at a time | `tiny` jobs: 1.70, 1.78, 1.45 s against 2.01, 2.13, 1.96. Readers had waited for the sort of each of the 18 groups in turn. Starting at the partition that is read first was added later, and not timed by itself. |
| Inlining boundaries | A third less compiler time: [server-jit-cost.md](server-jit-cost.md) |

The low-water mark is reset after 50 ms, so that a slow peer does not look silent. It was tested only on a recent Linux kernel.

| Rejected | Result |
|---|---|
| Give an I/O thread the payload buffer that it released last, for its CPU cache | `large`, CPU-s of I/O threads per run: 15.4, 14.5, 15.3 against 15.8, 16.4, 15.8. Other threads, which it does not affect, varied as much. |
| Huge pages again, for `large` | 4.95, 5.10, 5.25 against 4.89, 5.36, 5.24 |
| Touch each 4 KiB of a page before copying it, to overlap TLB misses | Copy loop on B, CPU-s/GB: 0.11 to 0.17 against 0.12 |
| Sort a response's extents by address, so that tiny blocks can be shared too | Interleaved attempts fragment the extents of `tiny`, so it is still copied. Sorting removed that copy, but saved only 2% of one profile on B, because the send became slower. |

The Spark executor's profile on B is flat: LZ4 12%, socket calls 15%, and no other part of Faro above 6%. It was not changed.

## Result before these changes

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
the flush. One server copies it into a response, which large blocks now avoid, and sends it. A single-purpose Java loop timed each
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

## Direct I/O or the page cache, in a cluster

`direct-io` on and off on 24 cores of B, alternately. The page cache had no size limit, so every read hit it, and the
kernel's writeback threads are not counted.

| Workload | Field | **Direct** | Page cache |
|---|---|---|---|
| `large --size 3g` | Server CPU-s/GB | 4.11, 4.30, 4.05 | 5.15, 4.86, 4.73 |
| | GB/s with the final flush | 0.78, 0.64, 0.61 | 0.88, 0.71, 0.87 |
| The same with 128 MiB buffers, so that reads miss them | Server CPU-s/GB | 6.54, 7.31, 6.61 | 7.10, 6.87, 7.52 |
| | Job time, s | 7.3, 8.1, 6.6 | 4.8, 4.8, 4.8 |
| Job mix: `upgrade` on 20 servers without a disk throttle, 10 waves; one run, both at once | Added delay, p99 (noise 0.04) | 0.04 s | 0.08 s |
| | Server CPU-s in 21 s before the upgrade | 52.7 | 53.2 |

Direct I/O stays the default: it takes less CPU, and needs no memory beyond the buffer. The page cache is faster when
memory is spare, and stays as `direct-io=false`.

**The page cache side still lacks `sendfile`.** It would run on a network thread, and block there whenever a page is not
cached. One hung disk would then stop the keepalives and the pushes of every connection on that thread, whereas today it
blocks only its own threads. Reading the range first on a disk thread avoids most of that, but also spends most of the
0.15 CPU-s/GB that `sendfile` saves.

## What could close the gap

Without the compiler, `large` takes about 3.9 CPU-s/GB: 1.6 in the kernel for sockets, 1.6 in the I/O threads' user
code, 0.55 for the flush's copy and 0.15 for its writes. The sockets alone exceed the target. Neither of these was built:

- Receiving into the buffer's pages would remove one copy on each server. Runs would need gaps for aborted and corrupt
  pushes, and checksums and reads would have to span pages.
- A segment format with padding between large blocks could be written straight from the pages, still in partition order.
  It would save at most the 0.55.
