# Where an upgrade's added delay comes from

## Problem

The [process overlap](process-overlap.md) made an upgrade ten times shorter, and did not lower its delay. On 32 idle cores, alternating, with
`upgrade --read-delay 60s --buffer-size 128m --period 30s --warm-up 10s` ("half scale") and seeds 811 to 813:

| Commit | Added p99, s | Maximum, s | Upgrade, s |
|---|---|---|---|
| `a3c1526` (0.2.1) | 0.42, 0.50, 0.54 | 4.3, 5.2, 4.3 | 321, 313, 361 |
| `bb5cf572` | 0.18, 1.12, 0.54 | 1.4, 3.3, 2.7 | 33, 34, 30 |

The noise was about 0.015 s. Jobs under 10 MB had a p99 of 0.04 to 0.14 s. One run of the main benchmark (`upgrade --read-delay 120s`) on `dfe422d1`, with seed 901 and beside
other load, added 0.15 s (noise 0.12 s) and at most 1.94 s, in 34.5 s, with a served ratio of 1.03.

## Trace

A temporary build logged each slow write step and read of each job, each request's latency, each eviction of an unread run, each uncached run that a read touched with the reason for
its eviction, and each server's buffer every second. The main benchmark ran with seed 11 on 8 cores of a busy machine. Of 1,934 jobs, 227 were over 0.1 s late, and 5 over 0.5 s.

| Candidate | Finding |
|---|---|
| **Blocks that no server caches** | **The main cause of disk reads.** A server cached a push if it was the group's first active candidate in its own map. A draining server's peers get the new map up to a heartbeat late, and writers return to a restarted one after their own check. In between, both copies counted as second copies and were evicted within 20 s. |
| **Uneven caches** | **The cause of the longest delays, and of the noise.** The buffers were 86% occupied on average, and from 57% to 100% singly, because partitions are skewed and a large shuffle's placement is fixed for 30 s. The full ones evicted about 1 MB/s of unread blocks, of the largest job, also without an upgrade. |
| **CPU time** | **The cause of most delays under 0.5 s.** Write steps took 50 to 400 ms while JVMs started and compiled on the 8 cores. The version check alone, on all 20 servers at once, stalled pushes for 0.25 s. |
| The drain's flush takes the disk from reads | No: a draining server's reads came from memory. |
| Redirected writes evict the neighbours' unread blocks | No: evictions were rarer during the upgrade (0.2 MB/s), because flushing ahead frees memory. |
| The handover loses cached runs | No: each successor restored its whole buffer. |

## The cache

| Option | Result |
|---|---|
| Broadcast the map at each drain | Not built. It shortens the first gap, and leaves the one after the restart, and those of a slow or crashed server. |
| Balance by placement | Tried before ([cache-policy.md](cache-policy.md#overloaded-servers)). A driver knows neither the size nor the skew. |
| **The writer names the caching server of each slice** | Chosen. It is the first server that gets a copy, unless that one's buffer is 88% occupied and 3 points fuller than the other's. Each acknowledgement carries the figure. |

One run each, with seed 11 on the same 8 cores. The p99 there is CPU time, and shows nothing about the cache.

| Build | Hits in the upgrade; undisturbed | Unread bytes evicted | Maximum added, s | Added p99, s |
|---|---|---|---|---|
| `dfe422d1` | 97.9%; 99.1% | About 290 MB | 3.04 | 0.32 |
| The writer selects | 99.7%; 100% | 2 MB | 1.14 | 0.47 |
| And fetches look in memory first, with a longer warm-up | 100%; 100% | Not counted | 0.85 | 0.30 |

**The first change by itself moved a disk read into fetches.** A group now has cached and uncached runs on one server, and a fetch searched the indexes of all of them.
Reads waited up to 0.6 s for an index that had none of their blocks. Writers that disagree about a group would also have ended a run with each push, so a group has two open runs.

## The cold JVM

Only about 200 classes load after a takeover, so the cost is code that is interpreted or still profiled. With the cache changes, on 32 cores, `upgrade --period 30s --seed 21`; one run each.
Two clusters ran 42 s apart, so the first one's upgrade disturbed the references of the second (marked *), which lowers its added delay. The last column does not depend on a reference.

| Warm-up: shuffles of 32 pushes and 32 reads | Start, s | Upgrade, s | Added p99, s | Noise, s | Median locate, ms: before; 2 to 8 s after the takeover |
|---|---|---|---|---|---|
| 1, about as much as before | 2.8 | 26 | 0.053 | 0.070 | 1.9; 7.1 |
| 12* | 5.8 | 33 | 0.098 | 0.058 | 1.6; 4.5 |
| 12, with `-Xms512m -Xmn256m` | 6.2 | 32 | 0.10 | 0.046 | 2.5; 4.6 |
| 48* | 8.4 | 38 | 0.027 | 0.053 | 2.0; 3.6 |
| 12, with `-XX:ActiveProcessorCount=4` | 4.4 | 26 | 0.043 | 0.068 | 2.2; 5.6 |
| 12*, with `-XX:TieredStopAtLevel=1` | 3.3 | 27 | 0.016 | 0.024 | 1.9; 3.4 |

A longer warm-up halves a new server's latency, and **these runs show no gain from it in the p99.** The best variant has no C2 compiler, whose CPU time all 20 servers take from one machine; a
production server needs that compiler. The chosen warm-up has 32 shuffles with more blocks for each call, and ends after 4 s, because on 8 busy cores a start with 12 shuffles took 17 s. Its median locate went from 1.3 to 3.2 ms.
A JDK 25 AOT cache was not tried.

## Results

Traced builds, one run each. On 32 cores, the first and third run waited over 500 s for the host's CPUs, and the second 48 s.

| Run | Cores | Seed | Added p50; p99; maximum, s | Noise, s | Upgrade, s | Hits |
|---|---|---|---|---|---|---|
| `--read-delay 120s` | 32 | 41 | -0.013; 0.027; 0.085 | 0.13 | 38 | 100% |
| Reads at once | 32 | 42 | 0.016; 0.11; 0.18 | 0.028 | 33 | 100% |
| The same with 96 shuffles in 7 s | 32 | 42 | 0.027; 0.18; 0.23 | 0.18 | 40 | 100% |
| Reads at once, on `dfe422d1` | 8, busy | 11 | 0.18; 0.96; 3.2 | 0.19 | 52 | 100% |
| Half scale, `--restart-delay 1ms`: no overlap | 8, busy | 31 | 0.029; 0.25; 1.0 | 0.10 | 66 | 98% |
| Half scale, `--restart-delay 45s --max-waves 3` | 8, busy | 31 | 0.00; 0.32; 3.2 | 0.15 | 147 | 97% |
| Half scale, 2.0 MB/s | 8, busy | 31 | 0.00; 2.1; 4.7 | 0.21 | 175 | 58%; 68% before |

- **The p99 of one upgrade rests on few events.** With reads at once it covers 450 jobs, and one stall of 0.1 s, during a 22 MB read in the load process, delayed all that exceed it. The main benchmark has 1,700 jobs, of which one stall reaches about 60.
  `upgrade-merge --pooled-run` pools several runs. Upgrades in a row would restart JVMs that are still cold, and so measure something else.
- **Without the overlap,** the delay is below that of 0.2.1 in the first table, on fewer cores, so the wait for standby loads stays removed. The two did not alternate.
- **At 2.0 MB/s** the disks read and write 5.2 MB/s before the upgrade, so whatever a drained server's disk idles is never recovered. The mean dirty bytes grew from 38 to 70 MB, and displaced the cache. Not fixed.
  At full scale, three variants ran side by side on 10 cores each, with seed 51, until a timeout of 270 s in their last wave. The added p99 was 1.8 s (noise 0.5 s) unchanged, 1.4 s (1.0) with three waves that
  flush ahead and no avoidance, and 1.3 s (0.8) with neither. The maxima were 14 to 17 s, and 57 to 63 jobs were over 0.5 s late in each, so neither variant was adopted.
- **A wave's floor** is 0.6 to 0.8 s without dirty bytes, of which 0.2 s is the clients' time to reconnect.
- **Not built: writes before the predecessor's exit.** It would save 2.5 s of a 35 GB handover, in which writers use other servers. A wave could then end before the supervisor has promoted the successor.

Later runs of the main benchmark, on `eae365fb` and 32 idle cores, not alternated:

| Seed | Added p99; maximum, s | Noise, s | Upgrade, s | Served ratio | Undisturbed mean, s |
|---|---|---|---|---|---|
| 2101 | 0.079; 0.33 | 0.027 | 38 | 1.022 | 13.06 |
| 2102 | 0.021; 0.08 | 0.038 | 32 | 1.024 | 13.16 |
| 2103 | 0.037; 0.18 | 0.022 | 32 | 1.023 | 13.07 |

On `e2fb0141`, likewise. The first run's host was contended.

| Seed | Added p99; maximum, s | Noise, s | Upgrade, s | Served ratio |
|---|---|---|---|---|
| 3201 | 0.13; 0.23 | 0.35 | 34 | 1.024 |
| 3202 | 0.050; 0.15 | Not recorded here | 31 | 1.020 |
| 3203 | 0.033; 0.18 | Not recorded here | 30 | 1.024 |

Plain `upgrade` on that commit, alternating with 0.2.1 on seeds 3301 to 3303:

| | Added p99, s | Noise, s | Upgrade, s |
|---|---|---|---|
| `a3c1526` | 0.12, 0.24, 0.18 | | 40, 38, 38 |
| `e2fb0141` | 0.14, 0.090, 0.044 | 0.040, 0.037, 0.033 | 37, 32, 36 |

Half scale (`--read-delay 60s --buffer-size 128m --period 30s --warm-up 10s`), alternating on seeds 4104 to 4106, and plain `upgrade` alternating on 4101 to 4103, both on 32 idle cores:

| | Added p99, s | Maximum, s | Noise, s | Upgrade, s | CPU-s of the run |
|---|---|---|---|---|---|
| Half scale, `a3c1526` | 0.58, 0.55, 0.46 | 4.6, 5.8, 3.8 | 0.051, 0.026, 0.014 | 346, 313, 287 | 2,790, 2,567, 2,551 |
| Half scale, `eff1f2ed` | 0.044, 0.036, 0.041 | 0.93, 0.14, 0.17 | 0.022, 0.023, 0.037 | 28, 27, 30 | 1,814, 1,712, 2,185 |
| Plain, `6c7352b` | 0.034, 0.041, 0.034 | 0.086, 0.070, 0.20 | 0.10, 0.061, 0.052 | 141, 145, 131 | |
| Plain, `34370175` | 0.12, 0.070, 0.087 | 0.16, 0.22, 0.20 | 0.036, 0.033, 0.032 | 33, 35, 33 | |

**With reads at once, the regression against `6c7352b` remains:** two to three times the delay, in a quarter of the time.

## The compilers' part

`upgrade --period 30s --seed 3101` on 32 idle cores, one run each, with every thread's scheduler statistics sampled each second. Cores are those of all servers during the upgrade; the compilers use 0.6 before it.

| JVM options | Compilers; I/O threads; others, cores | Longest collection, ms | Added p50; p90; p99, ms | Noise, ms | Upgrade, s |
|---|---|---|---|---|---|
| Default | 4.9; 2.9; 1.8 | 63 | 13; 28; 51 | 56 | 32 |
| Two compiler threads at nice 19, four collector threads | 4.9; 3.0; 1.7 | 16 | 8; 24; 44 | 44 | 30 |
| C1 only | 1.6; 3.1; 1.6 | 19 | 5; 15; 34 | 22 | 29 |

**The compilers are half of an upgrade's CPU time, and C2 causes about half of the median delay, but even without it the p99 misses 0.03 s.** The longest delays fall where 17 to 21 cores are busy. No option was adopted:

- A process cannot raise its priority again, so on a saturated host the compilers would starve for good.
- C1 only raised the I/O threads' undisturbed CPU time from 1.05 to 1.83 cores.
- C2's thresholds times three cut a successor's start from 7.1 to 5.4 CPU-s (two runs each), and two compiler threads to 6.4. Neither was tried under load, and ten times the thresholds [doubled the steady CPU time](cache-policy.md#where-the-cpu-time-goes).
- Successors already use a class archive. The version check did not; with it, it takes 0.74 CPU-s instead of 1.17 (three alternating runs each).

## Checks

`SUPERVISORS=current .ci/check-compatibility` upgrades from 0.2.1, restarts with the overlap, rolls back, upgrades, finalizes and restarts again. It passed on 8 reserved cores.
An earlier run on shared cores, at a load average of up to 200, had nine write redirects over the limit of 5 s. Those that were inspected took up to 11 s, most of them during the overlapping restart. Its logs show processes that were starved for
seconds, but the cause was not proved. No answer was wrong, and one Spark load ended because its jars were rebuilt under it.

One run of `full-buffer` on 8 cores, with seed 61, had a throughput ratio of 1.00 and a longest redirect of 0.30 s.

## Replaced tests

`HandoverIT` now sets `dead-timeout=5m`; its steps, kills and assertions are unchanged. It pauses the predecessor for the whole start of the successor. With the longer warm-up, `survivesAKillAtEachStep` once timed out
on an overloaded machine, waiting for the release. That run left no server log. A pause of 12 s has the same effect: the leader declares the server dead after 10 s, and the upgrade skips it, as documented. [The default is restored](timing-dependent-tests.md#restored-tests).
