# What the buffers cache when shuffles outlive them

## Problem

A buffer of the small profile holds 90 s of pushes, and 0.1.0 cached both copies and evicted the oldest. With reducers that start 120 s later, 3% of the
reads hit the cache, and the disks were saturated before any restart. An upgrade then added 13 to 18 s at p99. The target is 0.5 s.

**The records of the failed attempts between the prototypes and the final design were lost.** The full-scale figures below are those that survived. The
leave-one-out comparison was run afterwards.

## Prototypes

On `5d580b9`, with a read delay of 120 s, seed 1 and six cores. One run each; a second control gave 17.9 s, so differences under 30% may be noise.

| Variant | Added p99, s | Maximum, s | Served ratio | Upgrade, s |
|---|---|---|---|---|
| Control | 13.9 | 101 | 1.41 | 420 |
| A: hedge after 10 s | 10.1 | 25 | 1.03 | 265 |
| B: no avoidance, flush-ahead or preload | 3.6 | 12 | 1.42 | 597 for 12 waves |
| C: evict second copies and read runs first, then the newest | 4.5 | 14 | 1.16 | 134 |
| D: writes wait up to 1 s for reads | 10.4 | 75 | 1.37 | 414 |
| ABCD | 4.1 | 15 | 1.03 | 356 |
| ABD and E: separate threads for small reads | 6.0 | 27 | 1.03 | 488 |
| ABCDE | 2.7 | 17 | 1.03 | 374 |
| ABCDE, groups of 1 MiB | 1.9 | 10 | 1.03 | 451 |
| ABCDE, 45 s between waves | 1.7 | 9.7 | 1.03 | 688 for 12 waves |
| ABCD, read delay of 300 s | 11.1 | 46 | 1.03 | 722 |

B only looked good because its undisturbed reference was overloaded: against each job's best time, its p99 was 9.2 s. C oscillated at 300 s, because the
cache admitted little until its oldest runs were read.

## Design

| Change | Code | Mechanism |
|---|---|---|
| One cached copy | `CacheOwnership`, `RunCache` | A group's first active candidate retains its blocks until they are read, for at most 15 minutes. Second copies are written and evicted first. If the blocks do not fit, each group keeps an equal number of bytes. |
| Cache handoff | `CacheHandoff`, `StandbyLoader` | The peers of a server of the next wave load a quarter of its buffer while their disks are idle, and the rest from its drain on. |
| Fair read queue | `ReadQueue` | The shuffle with the fewest running disk reads goes next. |
| Wave pacing | `DiskPacer` | A wave waits up to 20 s for its handoff, and up to 60 s while restarts cause more reads than busy disks can spare. |
| Avoidance | `FleetLoad` | The next quarter of the fleet gets no new groups, as in 0.1.0. Once dirty and unread blocks fill half of the buffers, only the next wave and [overloaded servers](#overloaded-servers) are avoided. |
| Flush-ahead | `UpcomingServers` | As in 0.1.0: [wave-duration.md](wave-duration.md) |
| Surviving buffer | `BufferHandoff` | [buffer-handoff.md](buffer-handoff.md) |
| Hedging rule | `HedgePolicy` | [read-hedging.md](read-hedging.md) |

## Full scale

`bin/faro-bench upgrade --read-delay 120s`, 20 servers on one 8-core machine, seeds 1 to 3.

| Commit | Added p99, s | Maximum, s | Served ratio | Upgrade, s |
|---|---|---|---|---|
| `5d580b9` (0.1.0) | 14.3, 17.8, 13.2 | 106 to 132 | 1.40 to 1.45 | |
| `65d9d14` | 0.50, 0.45, 0.40 | 5.1, 4.8, 3.7 | 1.03 | 333 to 350 |

With seed 1 on an earlier commit, the added p99 was 0.27 s with host reboots of 90 s, and 0.66 s at 2.0 MB/s per server. 2.4 MB/s overloaded the disks.

Later commits were worse above the peak load, and in the maximum. Three runs at a time shared 16 cores. `87e68cc` added 0.48, 0.57 and 0.48 s at the peak
(maxima 15, 11 and 9 s), and 0.55 and 0.87 s at 1.75 MB/s. `521afea` added 8.7, 9.5 and 7.9 s at 2.0 MB/s. At 2.0 MB/s with seed 1, on the same 16 shared cores:

| Commit | Added p99, s | Maximum, s | Noise, s | Backlog growth, s/min | Hits | Upgrade, s |
|---|---|---|---|---|---|---|
| `90e3337` | 2.4 | 9.8 | 1.2 | 0.02 | 55% | 202 |
| `521afea` | 8.7 | 78 | 0.62 | 0.08 | 57% | 599 |

On `521afea`, the upgrade raised the disk reads from 0.58 to 0.87 MB/s, the writes fell to 3.74 MB/s against 4.15 pushed, and buffers reached 92% dirty. The commits between
were not bisected. [Overloaded servers](#overloaded-servers) has the later analysis.

Three runs with a read delay of 300 s are invalid: they filled the test machines' 24 GB of disk, and 278 to 396 jobs failed with `OutOfSpaceException`. Their added
p99 was 2.3, 2.8 and 5.7 s. With enough space, seed 1 had 1.0 s on `87e68cc`. Four reboot runs that saturated 16 shared cores were stopped without a result. Runs of 0.1.0 with reboots and with 300 s did not finish in time.

## Overloaded servers

Each run in this section had a virtual machine of 8 cores to itself. Variants ran side by side, not alternately, and the machines' speeds
differed: the median idle CPU was 20 to 51%. Branch `cache-ablation-2` has the switches, and a log of each server's load.

**The 8 to 9 s at 2.0 MB/s did not reproduce.** Unchanged, `2ef1a41` added 1.1 and 1.3 s. The log showed two defects all the same:

- **Large shuffles ignored the load.** Since `02bfa70`, a wide shuffle gives every server that is not reported as full an equal share. Before any
  restart, a third of the servers stayed at 100 to 200 MiB dirty for minutes, while others had idle disks. At the peak load, the dirty and retained
  bytes of the servers ranged from 175 to 255 MiB, and the full ones evicted parts of the largest jobs. Those had the twelve longest delays.
- **A backlog could turn avoidance up.** Only flushed blocks counted towards "half of the buffers". A backlog displaces them, so at about 115 MiB
  dirty the coordinator would have avoided a quarter of the fleet again, on saturated disks. These runs reached a mean of 108 MiB. That this caused the
  earlier collapse is an inference.

`6c23ddd` counts dirty bytes too, and reports a server as full if its dirty bytes are 1/8 of the buffer above the mean, or its dirty and retained bytes 1/16.

| Load, MB/s | Variant | Seed | Added p99, s | Maximum, s | p99 over best, s | Hits | Dirtiest buffer | Upgrade, s |
|---|---|---|---|---|---|---|---|---|
| 2.0 | `2ef1a41` | 1, 2 | 1.14, 1.25 | 11, 13 | 2.7, 3.0 | 64%, 63% | 80%, 81% | 570, 583 |
| | Dirty excess of 1/8 | 1 | 1.16 | 7.8 | 2.7 | 63% | 61% | 563 |
| | ... of 1/16 instead | 1 | 1.00 | 11 | 2.9 | 62% | 57% | 564 |
| | ... with a probability that grows with the excess | 1 | 1.28 | 12 | 2.9 | 62% | 73% | 531 |
| | 1/8, no cache handoff | 1 | 1.78 | 15 | 3.1 | 61% | 69% | 292 |
| | 1/8, no avoidance of waves or flush-ahead | 1 | 1.15 | 11 | 2.8 | 64% | 60% | 763 |
| | **`6c23ddd`** | 1, 2, 3 | 1.79, 1.43, 0.84 | 18, 8.5, 14 | 2.9, 3.2, 2.5 | 63%, 62%, 64% | 65%, 68%, 63% | 571, 582, 561 |
| 1.45 | `65d9d14` | 1 | 0.50 | 7.9 | 0.57 | 97% | 43% | 331 |
| | `2ef1a41` | 1 | 0.45 | 10.3 | 0.53 | 94% | 41% | 410 |
| | ... no avoidance of waves or flush-ahead | 1 | 0.57 | 5.2 | 0.70 | 94% | 43% | 545 |
| | Dirty excess of 1/8 | 1 | 0.61 | 13 | 0.75 | 91% | 42% | 451 |
| | Both limits | 1 | 0.37 | 6.5 | 0.51 | 95% | 42% | 419 |
| | **`6c23ddd`** | 1, 2, 3 | 0.48, 0.43, 0.47 | 7.3, 7.9, 6.0 | 0.56, 0.57, 0.57 | 96%, 95%, 95% | 43%, 45%, 52% | 444, 428, 456 |

- The dirty limit lowers the worst backlog, and **gains nothing in delay** at 2.0 MB/s: the final commit's p99 is higher than the control's on both seeds. The
  mean dirty fraction still grows by 0.008 to 0.015 a minute during the upgrade.
- The limit on dirty and retained bytes is the likely reason for the lower maximum at the peak load, in four runs of four.
- Avoidance and flush-ahead together shorten the upgrade by a quarter at both loads, so they stay. They were not compared one by one at this scale. The handoff
  doubles the duration at 2.0 MB/s, and its gain there rests on one run. The preloading of 0.1.0 is gone.
- **A wrong guess:** the suspect was `5eae5c0`, through standby loads on saturated disks. Without the handoff, or without pacing, the mean backlog grew at least as fast
  (to about 100 MiB in 360 s), and the disks read more. Those runs were stopped before their end.
- The 122 s on 40 servers against 400 s here was not rerun. In the log, each wave at the peak load restarts for 3 s and then mostly waits the whole 20 s for standby loads.

With a read delay of 300 s, `6c23ddd` added 0.96 and 1.00 s on seeds 1 and 2, with served ratios of 1.050 and 1.052. 0.1.0 added 30, 37 and 32 s. Eight
servers stored their data on a second volume or in memory. Reboots were not rerun on `6c23ddd`.

Eight runs of 0.1.0 ended without a result. At 2.0 MB/s, two filled 24 GB of disk, and one stalled near that. In two more with more space, the load generator ran
thousands of full collections with a heap that was not full, probably for lack of direct memory; its limit was 6.4 GB instead of the default 12.8 GB. With reboots, on machines with 20 GB,
one did the same, and two were killed near their end, probably for lack of memory.

## Disk roofline

A disk's 5 MiB/s (5.24 MB/s) are shared by two writes of each byte and by the reads that miss. A buffer of 256 MiB that holds each block for 120 s serves
at most 2.24 MB/s. The calculated rows assume an even load, and that no block is deleted unwritten.

| Load per server, before replication | MB/s |
|---|---|
| The profile's peak | 1.45 |
| Limit if every read misses: 5.24 / 3 | 1.75 |
| **Measured on `87e68cc`: an upgrade adds 0.55 to 0.87 s** | **1.75** |
| **Measured on `6c23ddd`: 0.84 to 1.8 s** | **2.0** |
| **Measured: overloaded** | **2.4** |
| Limit with an ideal cache: (5.24 + 2.24) / 3 | 2.49 |
| Limit if no read misses: 5.24 / 2 | 2.62 |

2.0 MB/s is 80% of the limit with an ideal cache. At 2.4 MB/s the writes alone take 92% of the bandwidth. No figure exists for a rate in between.

## Each change's gain by itself

`87e68cc` with temporary switches that each disable one change, and `5d580b9` with the read delay added to its benchmark:

```sh
bin/faro-bench upgrade --buffer-size 128m --read-delay 60s --period 30s --max-waves 8 --upgrade-timeout 190s --seed N
```

Five variants, pinned to 5 cores each, and one plain `upgrade` on 7 cores shared a 32-core virtual machine and its disk. Two such batches alternated, once
for each seed. The first had both runs of 0.1.0, and the variants without the single copy, the surviving buffer, flush-ahead and the hedge budget. With
seed 2, its CPUs waited 571 s in total for the host, against 15 to 87 s in the other batches. No job failed or gave a wrong answer.

| Disabled | How | Effect, against all changes |
|---|---|---|
| Single cached copy | Every run is evicted oldest first, which also leaves nothing to hand over | **The largest.** Hits fall from 91-94% to 13-18%, and the p99 over each job's best time rises from 0.7-1.0 s to 2.0-2.9 s. The added p99 hides this on two seeds, because the reference is slower too. |
| Cache handoff | No groups are sent to peers | The added p99 rises from 0.37-0.54 s to 0.79-0.90 s. Eight waves take 25-31 s instead of 83-106 s. |
| Wave pacing | `DiskPacer` never blocks | 0.70-0.96 s, in 25-32 s. So the handoff gains little unless waves wait for it, and that wait is most of the upgrade. |
| Surviving buffer | `buffer-directory=none` | **No gain in the added p99.** Without it the waves take 128-153 s, and the p99 over the best time is 1.2-1.4 s. |
| Hedge budget | Every request hedges after 0.4 s; cancellation and replica selection remain | **No gain in delay.** Without it the served ratio is 1.05-1.06 instead of 1.02-1.03. |
| Avoidance | No server of the next waves counts as full | **No clear gain.** The added p99 is 0.06-0.18 s higher on each seed, but the ranges overlap, and the p99 over the best time is not worse. |
| Flush-ahead | No server flushes ahead | **No gain in delay,** and none that is clear in duration (95-127 s). |
| Fair read queue | Reads go to the disk's threads in arrival order | **No gain,** even for jobs under 100 KB. Only 6-8% of the reads miss here. |

Limits of this comparison:

- Half the scale is a much milder load: 0.1.0 adds 1.8 to 3.2 s, against 13 to 18 s at full scale. The largest job is half as large, and only 8 of 20 servers
  restart. A change without a gain here may have one at full scale, with host reboots or with a read delay of 300 s. None of these was compared.
- With all changes, the noise between two undisturbed periods (1.0 to 1.7 s) exceeds the added p99. Only differences on all three seeds count above.

Every run follows. Times are seconds, and hits and disk reads (MB/s per server) cover the upgrade. The job time is the undisturbed mean, less the read delay.

| Variant | Seed | Added p99 | Maximum | p99 by bytes | p99 under 100 KB | p99 over best | Noise | Served ratio | Hits | Undisturbed hits | Upgrade | Job time | Disk reads |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| All changes | 1 | 0.54 | 5.35 | 5.35 | 0.22 | 1.01 | 1.65 | 1.027 | 93% | 94% | 106 | 8.58 | 0.24 |
|  | 2 | 0.45 | 4.72 | 4.72 | 0.26 | 1.01 | 1.02 | 1.027 | 91% | 96% | 98 | 8.46 | 0.32 |
|  | 3 | 0.37 | 2.19 | 2.19 | 0.22 | 0.66 | 0.99 | 1.022 | 94% | 96% | 83 | 8.46 | 0.34 |
| No single cached copy | 1 | 0.52 | 1.21 | 1.12 | 0.25 | 2.00 | 1.25 | 1.062 | 13% | 2% | 65 | 9.25 | 1.30 |
|  | 2 | 0.18 | 2.53 | 0.86 | 0.17 | 2.69 | 3.54 | 1.060 | 13% | 1% | 54 | 10.19 | 1.40 |
|  | 3 | 1.56 | 8.31 | 8.31 | 0.63 | 2.90 | 3.77 | 1.062 | 18% | 3% | 67 | 8.96 | 1.28 |
| No cache handoff | 1 | 0.82 | 2.74 | 1.79 | 0.50 | 1.09 | 0.82 | 1.027 | 87% | 95% | 25 | 8.55 | 0.22 |
|  | 2 | 0.90 | 3.73 | 3.73 | 0.43 | 1.09 | 0.52 | 1.025 | 87% | 95% | 31 | 8.41 | 0.20 |
|  | 3 | 0.79 | 1.73 | 1.73 | 0.58 | 1.38 | 1.92 | 1.025 | 88% | 96% | 25 | 8.57 | 0.20 |
| No wave pacing | 1 | 0.72 | 2.76 | 2.76 | 0.49 | 1.05 | 0.69 | 1.027 | 90% | 96% | 28 | 8.51 | 0.57 |
|  | 2 | 0.70 | 4.60 | 4.60 | 0.39 | 1.27 | 1.26 | 1.026 | 87% | 96% | 32 | 8.46 | 0.50 |
|  | 3 | 0.96 | 1.95 | 1.95 | 0.81 | 1.29 | 1.10 | 1.029 | 93% | 95% | 25 | 8.42 | 0.61 |
| No surviving buffer | 1 | 0.45 | 2.93 | 2.93 | 0.11 | 1.37 | 1.18 | 1.023 | 90% | 92% | 128 | 8.65 | 0.43 |
|  | 2 | 0.35 | 3.92 | 3.92 | 0.17 | 1.30 | 2.27 | 1.025 | 91% | 93% | 153 | 8.92 | 0.40 |
|  | 3 | 0.48 | 4.44 | 4.44 | 0.19 | 1.16 | 1.66 | 1.025 | 92% | 95% | 147 | 8.37 | 0.39 |
| No hedge budget | 1 | 0.30 | 4.45 | 4.45 | 0.13 | 0.65 | 0.80 | 1.062 | 93% | 88% | 112 | 8.66 | 0.27 |
|  | 2 | 0.34 | 1.17 | 1.17 | 0.22 | 0.90 | 2.68 | 1.060 | 90% | 92% | 83 | 9.04 | 0.36 |
|  | 3 | 0.47 | 4.78 | 4.78 | 0.21 | 0.75 | 1.36 | 1.047 | 92% | 95% | 126 | 8.37 | 0.28 |
| No avoidance | 1 | 0.72 | 2.02 | 2.02 | 0.51 | 0.79 | 0.89 | 1.027 | 94% | 95% | 87 | 8.51 | 0.34 |
|  | 2 | 0.51 | 2.25 | 2.25 | 0.22 | 0.71 | 1.26 | 1.024 | 94% | 95% | 110 | 8.40 | 0.28 |
|  | 3 | 0.47 | 4.53 | 4.53 | 0.39 | 0.75 | 1.33 | 1.024 | 93% | 96% | 107 | 8.53 | 0.30 |
| No flush-ahead | 1 | 0.36 | 1.21 | 1.08 | 0.17 | 0.78 | 1.33 | 1.026 | 94% | 90% | 109 | 8.72 | 0.29 |
|  | 2 | 0.25 | 1.29 | 0.69 | 0.15 | 0.96 | 3.32 | 1.028 | 93% | 91% | 95 | 9.07 | 0.31 |
|  | 3 | 0.55 | 4.09 | 4.09 | 0.21 | 1.02 | 1.71 | 1.022 | 92% | 94% | 127 | 8.39 | 0.29 |
| No fair read queue | 1 | 0.37 | 3.94 | 3.94 | 0.19 | 0.59 | 1.30 | 1.029 | 94% | 95% | 83 | 8.57 | 0.30 |
|  | 2 | 0.83 | 5.85 | 5.85 | 0.17 | 1.37 | 1.89 | 1.024 | 92% | 96% | 128 | 8.39 | 0.27 |
|  | 3 | 0.47 | 2.97 | 2.97 | 0.13 | 0.98 | 1.04 | 1.028 | 94% | 95% | 105 | 8.43 | 0.28 |
| 0.1.0 | 1 | 2.15 | 4.52 | 4.31 | 0.37 | 3.37 | 0.92 | 1.449 | 17% | 18% | 55 | 8.70 | 1.78 |
|  | 2 | 1.77 | 6.19 | 6.19 | 0.39 | 3.14 | 1.65 | 1.444 | 15% | 18% | 72 | 8.74 | 1.91 |
|  | 3 | 3.17 | 7.99 | 7.99 | 0.48 | 4.32 | 0.92 | 1.453 | 15% | 20% | 72 | 8.49 | 1.96 |

## Without a read delay

The plain `bin/faro-bench upgrade` of the same batches, at full scale. **The added p99 is worse than that of 0.1.0 on every seed, and misses 0.5 s on two.**
No read went to disk during the new version's upgrades, so cache misses are not the cause. The cause was not determined: the noise is of the same size, and
the two versions ran beside different variants.

| Commit | Seed | Added p99 | Maximum | p99 over best | Noise | Longest redirect | Longest read wait | Servers per group | Upgrade | Job time |
|---|---|---|---|---|---|---|---|---|---|---|
| `5d580b9` | 1 | 0.30 | 0.40 | 0.33 | 0.58 | 0.25 | 0 | 3 | 59 | 13.15 |
| | 2 | 0.37 | 8.24 | 0.38 | 1.68 | 0.66 | 1.04 | 3 | 56 | 13.52 |
| | 3 | 0.30 | 0.91 | 0.30 | 0.41 | 0.13 | 0 | 3 | 55 | 13.22 |
| `87e68cc` | 1 | 0.66 | 1.66 | 0.66 | 0.81 | 0.61 | 0.89 | 3 | 52 | 13.11 |
| | 2 | 0.86 | 1.72 | 0.88 | 0.23 | 0.72 | 0.06 | 3 | 60 | 13.19 |
| | 3 | 0.41 | 1.23 | 0.47 | 0.77 | 0.27 | 0 | 3 | 51 | 13.27 |

### Alone on one machine

It is worse there too. Added p99 in seconds; the runs of a row alternated on one virtual machine.

| Servers, cores | New commit | New | `5d580b9` | Idle CPU in the busiest tenth: new, old |
|---|---|---|---|---|
| 20, 8 | `2ef1a41` | 0.54, 0.59, 0.60 | 0.22, 0.26, 0.17 | 7 to 10%, 12 to 24% |
| 20, 6 (two machines) | `2ef1a41` | 0.68, 0.83, 1.2 | 0.43, 0.49, 0.38 | 1 to 5%, 6 to 11% |
| 20, 8 | `59209ea` | 0.50, 0.92 | Not run | 5 to 8% |
| 10, 8; `--period 40s` | `6c23ddd` | 0.33 | 0.12 | 43%, 41% |
| 20, 8; one old run after both | `d8800c7` | 0.77, 0.73 | 0.33 | 5%, 11% |
| 10, 8; `--period 40s` | `d8800c7` | 0.30, 0.57 | 0.62, 0.14 | 21 to 27%, 37 to 40% |

[Two stalls](restart-latency.md#descriptors-on-an-event-loop) were found and removed, **without a measurable gain in the p99.** What remains is spread over all jobs: with 10
servers, the median added delay is 0.035 to 0.06 s against 0.025 s. With 20, a trace showed I/O threads that waited for the CPU at arbitrary points. Registering the jobs
with their size, as the old benchmark does, gave 0.79 s on 6 cores, so the number of groups is not the cause.

The best lead is the shorter warm-up: two rounds, against eight in 0.1.0. With `--servers 6 --period 20s` on 4 cores of a busy machine, in alternating runs with seeds 1 and 2,
`d8800c7` added 0.32 and 0.40 s, the same with 60 rounds 0.21 and 0.16 s, and `5d580b9` 0.14 and 1.26 s. That change was not adopted: each wave took about 0.7 s longer, and
the effect of the longer outage on reads with a read delay was not measured.

### Where the CPU time goes

**Not fixed.** Pairs of runs started together, each on 8 pinned cores of a 32-core virtual machine. The host took from 1% to a third of the CPU time, so only the two runs of a pair
are comparable. Each comparison is one pair, with seed 1 unless stated. The base is `d653b9d`. No job failed or gave a wrong answer.

The delay does not come from the upgrade's start, and a plain restart runs no check JVM. The median added delay stayed under 0.06 s for the jobs that ended in the first 25 s, and reached 0.54 s
after 40 s (0.15 s on 0.1.0). Waves follow each other every 2.7 s, so JVMs that are still compiling accumulate. In cores, from each thread's `schedstat` in the first pair below:

| Threads | Undisturbed: base, 0.1.0 | Upgrade: base, 0.1.0 |
|---|---|---|
| All | 3.15, 2.72 | 6.18, 5.46 |
| Servers' I/O | 1.37, 1.12 | 2.14, 1.75 |
| Servers' C2 | 0.31, 0.30 | 1.52, 1.24 |
| Servers' C1 | 0.06, 0.05 | 0.50, 0.50 |
| Servers' main threads, which run the start | | 0.15, 0.16 |
| Buffer verification | | 0.04, none |
| Clients' loops and I/O | 0.84, 0.66 | 0.78, 0.68 |
| Mean number of threads that wait for a CPU | 3.4, 2.4 | 23.5, 11.6 |

So 13% more CPU time doubles the run queues. One part is the [group plans](group-plans.md): a shuffle of unknown size gets a group for each MiB, and the benchmark of 0.1.0 got one for each
8 MiB. The runs had 3,826 and 2,362 groups, which is a calculated 24% more pushes. The earlier conclusion that the groups do not matter was too strong. With groups of
8 MiB, the undisturbed load still took 7 to 9% more CPU time than on 0.1.0, in both clients and servers. That part was not attributed.

| Variant | Added p99, s | Beside it | Added p99, s | Remark |
|---|---|---|---|---|
| Base | 0.96 | 0.1.0 | 0.44 | Both logged class loads and safepoints. A group of the base reached 4 servers. |
| Base, seed 2 | 0.94 | 0.1.0 | 0.40 | |
| G: groups of 8 MiB | 0.95 | 0.1.0 | 0.60 | Noise of 2.5 and 1.3 s |
| G and J: inlining boundaries in the read path | 0.77 | G | 0.53 | J saves 9% of C2's time, and no delay. Noise of 2.0 and 1.6 s. |
| W: 256 pushes in the warm-up | 0.70 | Base | 0.84 | The median time from exit to open port is 3.1 s against 2.3 s. |
| G, J and W | 0.46 | 0.1.0 | 0.36 | |
| C2's thresholds times 10 | 0.93 | C1 only | 0.48 | Both double the undisturbed CPU time of the I/O threads. |
| Compiler threads at nice 19 | 2.9 | No leak detection, with a compilation log | 2.0 | No control, and the host's share was not recorded |
| G | 1.0 | `-XX:ActiveProcessorCount=2` | 1.2 | Invalid: noise of 7 and 9 s |
| G, J and W, at [half scale](#each-changes-gain-by-itself) with a read delay | **0.93** | Base | 0.55 | Noise under 0.1 s; the jobs above 100 KB were slower. A build at nice 19 shared the cores. |

The combination removed most of the difference, but none of it was adopted, because the upgrade with a read delay matters more. Larger groups probably concentrate a job's cache
misses on fewer disks; G and W were not separated there. W alone gained no more than the noise, for a longer outage. Branch `plain-upgrade-variants` has one commit for each.

## Further runs of the published rows

Each had 8 cores.

| Run | Commit | Added p99; maximum, s | Remark |
|---|---|---|---|
| Reboots, seed 1 | `7ade25d` | 1.1; 18 | The host took 28% of the CPU time. |
| Read delay of 300 s, seed 3 | `7ade25d` | 4.6; 13 | Invalid: the machine had 24 GB of disk instead of 30, and 202 jobs failed with `OutOfSpaceException`. |
| The same | `a39fe7c` | 0.74; 8.8 | A load at nice 19 shared the cores during the reference. The p99 over each job's best time was 1.5 s. |
| 2.0 MB/s, seed 1 | 0.1.0 | No result | Stopped 10 minutes after its last wave. Its jobs had not ended, and it stored 51 GB. |
| Reboots, seed 1 | 0.1.0 | No result | A timeout of 46 minutes stopped it, 4 minutes after the start of its last wave. |
