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
| Avoidance | `FleetLoad` | The next quarter of the fleet gets no new groups, as in 0.1.0. Once unread blocks fill half of the buffers, only the next wave is avoided. |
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

## Disk roofline

A disk's 5 MiB/s (5.24 MB/s) are shared by two writes of each byte and by the reads that miss. A buffer of 256 MiB that holds each block for 120 s serves
at most 2.24 MB/s. The calculated rows assume an even load, and that no block is deleted unwritten.

| Load per server, before replication | MB/s |
|---|---|
| The profile's peak | 1.45 |
| Limit if every read misses: 5.24 / 3 | 1.75 |
| **Measured: an upgrade adds 0.66 s** | **2.0** |
| **Measured: overloaded** | **2.4** |
| Limit with an ideal cache: (5.24 + 2.24) / 3 | 2.49 |
| Limit if no read misses: 5.24 / 2 | 2.62 |

2.0 MB/s is 80% of the limit with an ideal cache. At 2.4 MB/s the writes alone take 92% of the bandwidth. No figure exists for a rate in between.
