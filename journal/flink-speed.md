# The speed of Flink jobs

## Problem

The target is a job time within 10% of Flink's built-in blocking shuffle. [At first](flink.md#speed), 1 GB took about 40% longer.

All figures are from `throughput --engine flink` with Flink 2.2.0. Six task slots and three servers shared 6 cores of a busy Intel Xeon machine, on which one variant's times differ by up to 85%.

## Profile

async-profiler, for 1 GB from 32 producers to 64 consumers, after 12 jobs. The shares are of all samples in TaskManagers and servers, without the JIT compilers' 23%.

| Part | Share |
|---|---|
| Servers: receive, verify and buffer two copies, and send one | 23% |
| Servers: flush | 8% |
| The client's network threads: two sends, one receive and its checksum | 14% |
| LZ4 | 12% |
| Sorting, framing, copying and checksums in the producer | 7% |
| The client's event loop | 4% |
| The job's own code, Flink's serializers, RPC and the rest | 32% |

LZ4 took 42% of the producers' threads. The payloads are random, and only the record headers compress. The servers and sockets are near [their roofline](data-path.md#roofline).

## Decision

`FrameCompressor` stores a frame as it is if compression saves less than 1/32. After two such frames in a row it skips 1, 3, 7, 15 and then 31 times their bytes between attempts, and one success resets that.
The compressor's samples fell from 1,164 to 50. **Only incompressible data gains**, such as media, hashes or encrypted values. Other data is compressed as before, so the built-in shuffle without compression is the stricter baseline.

Medians of 7 jobs after 16, in alternating runs:

| Variant | Job time, s | Flink's CPU-s | Servers' CPU-s |
|---|---|---|---|
| Built-in | 1.50, 1.16 | 7.1, 5.5 | |
| Built-in without compression | 1.17, 1.20 | 4.7, 5.3 | |
| Faro before | 1.65, 1.55 | 5.1, 5.2 | 2.1, 2.2 |
| Faro after | 1.50, 1.25 | 5.0, 4.3 | 2.3, 2.0 |

Three more rounds after 20 jobs, at load averages of 50 to 200, gave 1.57, 1.38 and 1.74 s for the built-in shuffle, 1.11, 1.12 and 1.45 without compression, 1.57, 2.88 and 2.44 for Faro before, and 1.75, 2.22 and 1.97 after.

**The target is not met on shared cores.** In the five rounds, Faro took 0, 8, 11, 60 and 13% longer than the built-in shuffle, and 4 to 98% longer than without compression. The servers' CPU time for two copies remains.
The job times are too noisy to give the change's own gain.

| Not built | Share of the profile that it could save |
|---|---|
| A frame buffer for each partition instead of the sort buffer | At most 2.5%, for one copy |
| Group buffers that start at their final size | About 2%, for their growth and allocation |
| Passing received blocks to Flink without a copy | At most 2%, and a cancelled task could read freed memory |

## On idle cores

[flink.md](../docs/flink.md#speed) has three alternating executions on 32 idle cores, of `b12805ba` and seeds 4107 to 4109. For 1 GB the ratio of the medians is 1.07, and for 10 MB **1.22**, about 30 ms.
So the guess below, that small jobs lose only in the warm-up, is not confirmed. The built-in shuffle without compression was not timed there.

## Small jobs

The first figures for 10 MB were means of 15 jobs. After 140 jobs, one took 0.143 to 0.145 s on Faro and 0.158 to 0.161 s with the built-in shuffle, in one run each before the change above.
That suggests that the gap belongs to the warm-up, and not to the registration or the requests to the master. A producer waits about 10 ms for its commit on these cores.

## Threads

A leak of threads in a session cluster was suspected, and does not exist. From 50 to 350 jobs, each TaskManager had 98 to 108 threads and 137 descriptors, and the JobManager 169 to 174 and 145 or 146.
The master's pool has 32 threads by then, which is its bound.
