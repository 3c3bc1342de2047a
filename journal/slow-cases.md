# Cases that are easy to leave slow

[docs/performance.md](../docs/performance.md) has the current figures and commands. This entry has the fix, every run and
the attempts that measured nothing.

## Read-ahead for very small partitions

A first pass over the unusual shapes showed one large gap: reading 2 KB partitions from disk took 1 ms each. A partition
had one extent in each of about 64 runs, and each extent was one direct read. Those reads were 64% of the servers' samples.

| Option | Decision |
|---|---|
| `direct-io=false` | It costs more on every write ([storage-performance.md](storage-performance.md)). |
| A fixed window of 32 KiB | Rejected on paper: the windows of 64 runs exceed the 1 MiB cache of a small buffer. |
| A window of 64 mean partitions of the run, from 4 to 64 KiB | Built. Only runs with at most 4 KiB for each partition use it, and only reads whose windows fit a quarter of the cache. |

`throughput --servers 2 --size 100m --maps 20 --partitions 50000 --buffer-size 16m --task-slots 4`, with a profiler, on 12
cores that other work shared. One execution of each version, not alternated.

| | Job time of successive runs, s | Server CPU-s |
|---|---|---|
| Before | 66, 49, 51 | 120, 90, 87 |
| With read-ahead | 24, 17, 16, 13 | 56, 34, 29, 22 |

Segment reads are still 23% of the samples. The gain needs a small cluster or buffer: with 128 MiB runs and 400 servers, a
partition of a 200,000-partition shuffle has hundreds of kilobytes in each full run.

## Growth

Commit `a690b9f` and its parent, which has the same code, on an idle 32-core machine. The small and the large cases
alternated, three executions each. Each entry is one run after a warm-up.

| Case | Job time | Server CPU-s/GB | Servers' heap, MB | Client's heap, MB |
|---|---|---|---|---|
| 4 million blocks | 1.47, 1.28, 1.28 s | 15.4, 13.5, 14.5 | 99 | 23 |
| 40 million blocks | 9.87, 9.46, 11.3 s | 18.9, 18.8, 22.4 | 151, 150, 160 | 30 |
| 20,000 partitions | 1.27, 1.17, 1.26 s | 47, 44, 50 | 79 | 22 |
| 200,000 partitions | 13.3, 11.9, 13.1 s | 85, 68, 82 | 82 | 24 |
| 300 applications | 1.9, 1.8, 2.8 ms | 23, 22, 33 | 46 | 28 |
| 3,000 applications | 2.9, 2.5, 4.1 ms | 67, 63, 96 | 68 | 70 |

Server CPU for each byte grew in all three. The large cases had one warm-up run and the small ones 6 to 10, and that was
the cause for the two that were measured again, with the same amount of warm-up work at both sizes. These ran alternately on 12 shared cores, with
a profiler. The applications had `--clients 1`, which keeps the load process below 20,000 descriptors.

| Case | Warm-up runs | Server CPU-s/GB | Server CPU-s of successive runs, in the first execution |
|---|---|---|---|
| 20,000 partitions | 20 | 57, 52, 43 | |
| 200,000 partitions | 2 | 42, 46, 47 | 83, 33, 21, 18 |
| 250 applications | 50 | 37, 39, 36 | |
| 2,500 applications | 5 | 40, 46, 36 | 63, 30, 20, 11, 12, 11, 10 |

The second run, which had been the measured one, costs two to three times as much as a late one. With 200,000 partitions, the
compiler's share of successive 10 s profiles was 54%, 41%, 25%, 9% and 2%. The 40 million blocks were not measured again.

Later, at `527a760`, the servers were profiled with 200,000 partitions: socket writes 23%, `epoll_wait` 12%, socket reads 9%,
copies of blocks 9%, JIT 6%, and the search under 2%. So the cost is one request for each partition. A profile with 3,000 applications failed: in the later runs, the one load process ran out of
file descriptors, with a connection from each application to each server.

| `large-buffer` | Write, s | Dirty, GB | Stop, s | Recovery after the stop, s | After SIGKILL, s | Read, s |
|---|---|---|---|---|---|---|
| 10 GiB, 3.2 GB | 10.5, 3.0, 3.0 | 2.93 | 1.38, 1.42, 1.50 | 0.89, 0.75, 0.74 | 0.81, 0.70, 0.75 | 3.7, 3.5, 3.2 |
| 100 GiB, 32 GB | 22.4, 22.6 | 30.5, 29.7 | 23.7, 29.5 | 0.84, 0.92 | 0.86, 0.92 | 24.2, 25.5 |

The first of three executions with 32 GB exceeded the 110 s limit of the script that ran them, and gave no figures; the others
took 78 and 85 s in all. [planned-stop-flush.md](planned-stop-flush.md) has the cause, and later changes. Four
parallel direct `dd` writers of 6.4 GB in all reached 1.8 to 2.9 GB/s, with a median of 2.5.

One more run, on another machine of the same type, separated the stop's parts: 26.1 GB were flushed in 18.3 s, at a steady
1.2 to 1.6 GB/s, and the process then took 4.5 s to exit, probably to release its 32 GB. Just before, `dd` wrote 30 GB to
that disk at 0.62 GB/s, so the disk's sustained rate is too variable for a firm percentage.

## TLS, cold reads and queries

Commit `be714f7` and its parent, which has the same code, on an idle 32-core machine, alternately. One run after the warm-up in
each of three executions.

| Case | Job time, s | Server CPU-s/GB |
|---|---|---|
| `large` | 3.07, 2.13, 2.18 | 4.9, 4.3, 3.9 |
| `large`, TLS | 3.69, 3.45, 3.36 | 8.8, 8.0, 7.9 |
| `tiny` | 1.47, 1.44, 1.34 | 7.2, 7.5, 6.7 |
| `tiny`, TLS | 1.94, 2.01, 1.84 | 10.9, 11.9, 10.8 |
| `small` | 0.013, 0.013, 0.013 | 5.7, 6.2, 6.4 |
| `small`, TLS | 0.020, 0.020, 0.019 | 10.2, 10.1, 9.6 |
| Cold, 100 KB blocks | 4.9, 5.1, 5.6 | 6.5, 6.4, 6.4 |
| Cold, 250-byte blocks | 3.3, 3.5, 3.4 | 22, 22, 20 |
| 10,000 maps into one partition | 2.5, 2.2, 2.2 | 13.6, 9.4, 9.2 |
| Cold, 200,000 partitions, no warm-up | Stopped by the series' time limit after about 30 s, each time | |
| Map-range reads: Faro; built-in | 1.75, 1.94, 1.82; 2.05, 2.12, 2.16 | |
| Local reads: Faro; built-in | 1.28, 1.50, 1.50; 2.61, 2.62, 2.66 | |
| Rows of 128 MB: Faro; built-in | 5.15, 5.64, 4.94; 5.10, 5.01, 5.09 | |

TLS adds 3.7 to 3.9 server CPU-s/GB in every shape. It uses the JDK's provider; BoringSSL was not tried. The built-in shuffle
ran with `spark.shuffle.sort.bypassMergeThreshold=0`. Deleting `large` took 0.29, 0.26 and 0.57 s. Five calls each of `faro
--help` and `faro status`, on 22 reserved cores, took 0.53 to 0.65 s.

## Repair

The machine and commit of the growth runs. Detection took 9.3 to 10.2 s, the `dead-timeout`.

| Case | Copied, GB | Time, s | GB/s |
|---|---|---|---|
| 100 KB blocks | 1.57, 1.46, 1.34 | 4.5, 3.4, 3.4 | 0.35, 0.43, 0.39 |
| The same, `repair-rate=100g` | 1.12, 0.90, 1.07 | 1.8, 1.6, 1.4 | 0.63, 0.55, 0.76 |
| 270-byte blocks | 0.39 | 2.9, 2.2, 2.3 | 0.13, 0.18, 0.17 |

The limit is 0.21 GB/s for each sender. Start and end are seen through heartbeats, so these short times are coarse.

## A pass that measured nothing

A pass on 24 reserved cores took 4.6 s for 4 million blocks, and 105 s for the first run with 200,000 partitions, where the idle
machine needs 1.3 s and, when warm, 13 s. The hypervisor was stealing a third of the CPU time. Reserving cores does not make a virtual
machine idle: later runs recorded the steal time.
