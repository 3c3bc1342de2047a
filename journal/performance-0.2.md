# Figures of earlier versions

These are of 0.2.0 unless they name a version, and were not measured again on 0.3.0. The machine with 32 cores is an otherwise idle AMD EPYC virtual machine with
ext4 on a virtual disk and OpenJDK 17, which servers, coordinator and load share. A figure in **bold** missed its target.

With a read delay of 300 s, three upgrades of 20 servers on 8 cores added 0.96, 1.0 and 0.74 s at p99, at most 12, 6.5 and 8.8 s, and took 418, 340 and 443 s. The noise was 0.12, 0.16 and 0.43 s.

## Version 0.2.1

These runs of the two versions alternated, three times each, on 32 cores.
[journal/cost-0.2.1.md](cost-0.2.1.md) has the commits and every run.

| Medians | 0.2.0 | 0.2.1 |
|---|---|---|
| `upgrade`: added delay, p99 | 0.18 s | 0.26 s |
| ... CPU time of servers and load | 1,251 s | 1,377 s |
| `throughput --shape large`: job time | 1.45 s | 1.43 s |
| ... on an earlier commit of 0.2.1, as are the next two rows | 1.53 s | 1.67 s |
| `--shape tiny` | 1.48 s | 1.42 s |
| `--shape small` | 8.2 ms | 7.8 ms |

## A hot partition

`hot-partition` ran on version 0.1.0, with 20 servers on 32 cores. The throttled disks bound it.

| Field | Target | Measured |
|---|---|---|
| Uniform and skewed shuffle, flush included | | 44.0 and 40.5 MB/s |
| Throughput, skewed over uniform | 0.7 | 0.92 |
| Bytes of the busiest server over the mean, skewed | | 1.06 |
| Bytes transferred by a map-range read, over its payload | 1.1 | 1.00 |

## Recovery

One server with 10 million blocks, on 32 cores: `bin/faro-bench recovery`.

| Process start to first served read | Target | Measured |
|---|---|---|
| After SIGTERM | 1.5 s | 0.81 to 0.97 s |
| After SIGKILL, directly after the last write | 3 s | 0.92 to 0.99 s |

Each range is of three executions. With the million runs that `--groups 400` writes, the port opens after 1.35 to 1.48 s; the first read
was not timed. A server that takes over 25.5 GB of [cache](../docs/storage.md#restarts) opens its port after 0.7 s, and has verified the cache 3 s
later, or 2 s with huge pages ([method](buffer-handoff.md#measurements)).

## TLS

The `throughput` shapes on 32 cores, alternately without and [with TLS](../docs/benchmarks.md#scenarios) from the JDK's provider, which is the
[fallback](../docs/security.md#tls). Medians of three executions.

| Without, with TLS | `large` | `tiny` | `small` |
|---|---|---|---|
| Job time, s | 2.18, 3.45 | 1.44, 1.94 | 0.013, 0.020 |
| Server CPU-s/GB | 4.3, 8.0 | 7.2, 10.9 | 6.2, 10.1 |
| Server CPU-s/GB in the first run of new JVMs | 8.7, 22 | 35, 67 | 16, 46 |
| Client CPU-s/GB | 3.2, 6.0 | 6.1, 10.3 | 3.1, 6.3 |

BoringSSL, the default, was compared with that provider only on 4 cores, with 3 servers and a job of 1 GiB. The median job time was
2.4 s instead of 3.4 s, and the first run of new JVMs took 21 server CPU-s/GB instead of 32
([every run](transport.md#tls-in-a-new-jvm)).

## Unusual cases

On 32 cores; medians of three executions. [journal/slow-cases.md](slow-cases.md) has every run. In a cold read
the stored data is 10 times the buffers, and the servers bypass the page cache.

| Case | Options of `throughput` | Job time | Read, GB/s | Server CPU-s/GB |
|---|---|---|---|---|
| Cold read, 4 GB in 100 KB blocks | `--buffer-size 128m --size 3840m` | 5.1 s | 3.1 | 6.4 |
| Cold read, 1 GB in 250-byte blocks | `--shape tiny --buffer-size 32m` | 3.4 s | 0.57 | 22 |
| 4 million blocks of 100 bytes | `--shape tiny --size 400m` | 1.3 s | 0.56 | 15 |
| 200,000 partitions of 2 KB, on 0.3.0; the target is a third of the 9.7 s of 0.2.1 | `--maps 20 --partitions 200000 --size 400m` | **7.5 s** | 0.058 | 36 |
| 10,000 maps into one partition | `--maps 10000 --partitions 1 --size 1g` | 2.2 s | 1.9 | 9.4 |

Many small partitions are the slowest case: 16 task slots read about 27,000 a second. From disk they are slower still; 200,000
did not finish within 30 s in new JVMs.

| Spark SQL, `bin/faro-bench queries` | Faro | Built-in shuffle |
|---|---|---|
| Skewed join of 40 million rows, with map-range reads | 1.8 s | 2.1 s |
| The same size with local reads, 200 x 2,000 | 1.5 s | 2.6 s |
| Eight incompressible rows of 128 MB | 5.2 s | 5.1 s |

| Operation | Measured |
|---|---|
| Deletion of a 5 GB shuffle, with two copies | 0.3 s |
| Repair after `dead-timeout`, by five servers: `bin/faro-bench repair` | 1.5 GB in 3.4 s, 0.39 GB/s |
| ... with `repair-rate=100g` | 0.63 GB/s |
| ... with 270-byte blocks | 0.17 GB/s |
| `faro --help`, `faro status` | 0.6 s each |
| `faro local start` with 6 servers, one run | 2.4 s |

## Growth

`throughput` at one and ten times the work. Medians of three executions. In the last two rows, both sizes had the same
amount of warm-up work, and the times are from 12 shared cores with a profiler attached.

| Work | Time | Server CPU time | Servers' heap | Client's heap |
|---|---|---|---|---|
| 4 to 40 million blocks of 100 bytes, on 32 cores; one warm-up run of the larger | 7.7x | **13x** | 99 to 151 MB | 23 to 30 MB |
| 20,000 to 200,000 partitions of 2 KB | 8.9x | 8.8x | 79 to 82 MB | 22 to 24 MB |
| 250 to 2,500 applications with one 100 KB job each; heaps for 300 and 3,000 | **11.5x** | **11x** | 46 to 68 MB | 28 to 70 MB |

Memory grows more slowly than the work. New JVMs take up to six times the CPU time for the same work, so the first row
probably overstates the growth. With 200,000 partitions, 45% of the CPU time is in the socket calls of one request for each partition.

### A large buffer

One server, on 32 cores. The second copy goes to a server on a RAM disk.

```sh
GLIBC_TUNABLES=glibc.malloc.hugetlb=1 \
  bin/faro-bench large-buffer --buffer-size 100g --shuffles 320 --peer-data-dir /dev/shm/peer \
  --server-option buffer-directory=none
```

The variable enables [huge pages](../docs/storage.md#buffer-and-write-behind), as the systemd unit and the Helm chart do. Each
value is one execution. The virtual disk's rate differs between machines and over time, so `dd`, with four direct writers,
ran between the executions.

| | 9 GB stored, huge pages | 9 GB, without | 32 GB stored, huge pages | 32 GB, without |
|---|---|---|---|---|
| Peak resident memory, GB | 9.3 | 9.3 | 32.3 | 32.4 |
| Dirty at SIGTERM, GB | 8.7 | 8.6 | 29.1, 29.0 | 13.5, 26.7 |
| SIGTERM to exit, s | 3.9, 4.3, 4.0 | 5.4, 4.9, 5.0 | 19, 33 | 17, 33 |
| ... after the flush, s | 0.2 | 0.9 to 1.0 | 0.4 | 2.4, 3.1 |
| GB/s | 2.24, 2.03, 2.16 | 1.61, 1.77, 1.73 | 1.52, 0.88 | 0.81, 0.81 |
| `dd` on that machine, GB/s | 2.58, 1.56, 1.65 | The same | 1.20, 1.00 | The same |
| Median over that of `dd` (target 80%) | 131% | 105% | 109% | **74%** |

With 32 GB stored, the time from process start to the first served read was 1.2 s after SIGTERM and 1.1 s after SIGKILL. No
available disk sustained 2 GB/s for 30 GB, so the flush of a full 100 GB buffer is not measured. The first execution on
a new virtual machine takes 100 s instead of 25 s to fill the buffer.
