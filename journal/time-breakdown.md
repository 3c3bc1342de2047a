# Where the time of an upgrade goes

## Question

On 400 servers at the peak load, with reads after 120 s, how is the duration of an upgrade divided among flushing, starting and
waiting, which servers end each wave, and why? One machine holds about 20 servers at this load, and so one server in each wave: it
shows neither the tail of a wave of 20 nor the effect of a condition that any of 400 servers can raise. No earlier run on 400 servers
held the peak with long-lived data, or sampled the phases.

## Run

0.2.1 (`a3c1526`), upgraded to a rebuild of itself, in one run. 400 servers of the small profile, eight to a virtual machine of 4 cores;
3 coordinators of 2 cores; 80 Spark drivers in local mode, four to a machine of 8 cores; round trips of 3 ms or more, through tunnels that
use the machines' cores. The hosts stole 15% of the servers' CPU time on average, and up to 63% of one machine's. `benchmark/fleet/run-role`
started and sampled everything, and `benchmark/fleet/break-down-time` printed most of the figures.

The load held: 2.96 MB/s were pushed to each server before the upgrade and 2.91 during it, where two copies of the peak are 2.9.
The recordings have 197,322 jobs, without a wrong answer, a failed job or a recomputed map. A recorded Java load of 1,323 jobs had no violation.
**The recordings of 4 of the 80 drivers are missing:** their machine lost 42% of its CPU time, and they had not finished four minutes after the
upgrade. The first 3 MB of their logs show no error of Faro.

## Table

| | Measured | Limit of this hardware |
|---|---|---|
| From the command until the last coordinator is back | 584 s: 13 s before the first wave, in which the version is checked; **551 s of server waves**; 19 s of coordinators | About 15 s for the servers |
| One wave, median | 27.1 s: 20.1 s of waiting before it, and 7.0 s | 0.25 s |

The limit counts what cannot overlap. The mean server has 21 MB dirty, so the first wave flushes for 4 s. Later waves can flush, and all successors can start, while
others restart: eight starts of 2.1 CPU-s take 6 s of a machine's idle cores. Each of the 20 waves then needs a last flush of about 1 MB (0.2 s)
and about ten round trips with a Raft commit (0.05 s). If a process starts only after its predecessor's exit, the limit is 39 s.

| Phase of a wave, in seconds from its start; median of 20 waves | Half of its servers | 90% | Last | Sum of the 20 tails | What the first 90% did in it |
|---|---|---|---|---|---|
| Waiting before the wave | | | 20.1 | | The leader waited for standby loads, until its timeout, in all 19 gaps. |
| The drain order has arrived | 0.1 | 0.1 | 0.2 | 2 | Waiting for the order |
| Flushed and checkpointed | 0.4 | 0.6 | 1.2 | 12 | Disk: at most 4 MB were dirty on a wave's last server, after the first wave (3.7 s, about 20 MB) |
| The process has exited | 0.7 | 1.2 | 2.2 | 19 | Not divided |
| The successor listens | 2.3 | 3.8 | 6.1 | 68 | Computing: 2.1 CPU-s in 1.5 s |
| It serves writes | 2.4 | 3.9 | 6.5 | 70 | Waiting for its registration |
| The leader has verified it | | | 7.0 | | Waiting for the last server |

So 383 s of the 551 s (70%) are one timeout, 70 s (13%) are the tail from 90% to the last server, and 86 s (16%) are the first 90%, mostly JVM starts.

| A server, on average | Computing | Disk: writing, reading, idle | Sending |
|---|---|---|---|
| In the 120 s before the first wave | 0.06 cores | 58%, 0%, 42% | 1.47 MB/s to readers |
| During the waves | 0.09 cores | 57%, 4%, 39% | 1.46 MB/s to readers; 3.0 MB/s in all |

The servers' machines were 27% busy, so nothing but the disk is near a limit. The busiest server got 1.21 times the mean before the upgrade.

**Why the last were last: a slow machine, while it started a JVM.** In all 20 waves the last server lost most of its time in the start. In 17, its host had stolen 36 to 61%
of the machine's CPU time, and one machine was last seven times. In one wave, four servers of one machine restarted together. None was last for its dirty bytes.
The slowest 10% of the starts took 4.7 s with 37% stolen, and the others 1.5 s with 8%.

| Requests and jobs | Undisturbed: typical, slowest 1% | During the upgrade |
|---|---|---|
| A small job's write step, Java client | 37 ms, 343 ms | 44 ms, 463 ms |
| A small job's read step | 19 ms, 496 ms | 24 ms, 509 ms |
| Delay of a Spark job against its reference run, all 76 drivers | p99 7.8 s | 0.02 s, **6.1 s**; at most 19 s |
| The same, on each of the 4 load machines with under 9% stolen | p99 0.2 to 1.2 s | p99 1.1 to 1.7 s; at most 4.4 s |

The added p99 of all drivers is therefore not a measurement of the upgrade: the load machines' own noise is larger. On the quiet ones it is 1.1 to 1.7 s.

## What follows

1. The machines mostly waited, so the coordination changes first: no wave waits for standby loads.
2. The tail is the JVM's start on a slow machine. Starting each successor before its wave takes it off the critical path, and removes the outage
   that the standby loads cover. With one wave of lead and waves of 1 s, a start of 10 s would still be the tail, so successors need a lead in seconds, not in waves.
3. The version check (13 s) and the coordinators (19 s) become a third of a 100 s upgrade.
4. A later run needs load machines whose CPU time is not stolen, or must leave out those whose noise exceeds the target, and say so.
