# The duration of a wave

## Problem

On 400 separate machines, 20 waves took 252 s and the coordinators 17 s, against a target of 120 s in all. A wave
waits for the slowest of its 20 servers. The median flush after the drain order took 1.5 s, but the longest of each
wave took 5 to 17 s, and the slowest start about 5 s more. [jvm-startup.md](jvm-startup.md) has the start. The
coordinator took 0.05 to 0.2 s from a wave's last registration to the next drain, so its latencies were left alone.

## Causes

The first guess was a single large job that pushes faster than the disk. Two other causes were found.

- **Flushing ahead attracted writes.** Drivers choose the less loaded of two servers, and half of the load figure is
  the dirty fraction. A server that flushed ahead looked idle, and so took more than the 2.3 MB/s that its disk had to
  spare. Only the next wave was reported as full. A driver's figures are up to 7 s old and a map stage lasts 4 to 30 s,
  so that came too late.
- **Compaction copied blocks that were about to be deleted.** In one run, servers that had flushed 520 to 680 MB had
  also copied 72 to 143 MB, each byte read and written. Servers that had just restarted had copied up to
  99 MB, at the time when readers need their disks.

## Changes

1. A mostly dead segment takes no more runs, and is compacted only after 30 s and between flushes, unless its disk is
   more than half full.
2. Eight waves flush ahead instead of four, down to 0.25 s of disk time instead of 1 s. The next quarter of the fleet
   is reported as full.
3. Drivers exclude those servers, instead of letting them lose a comparison. With two samples from the 9 domains that
   are far enough for a second replica, both were among the 5 avoided ones up to 31% of the time. Twelve waves flush
   ahead, count as at least as dirty as the others, and postpone their compaction.

## Measurements

`faro-bench upgrade --restart-delay 1s`: 20 servers on one machine, so one server in each wave. Each cell is one run's
mean flush after the first wave, and its longest in parentheses. Three or fewer runs shared 16 to 24 cores. During
seed 1 the hypervisor took up to 45% of them, which lengthened the waves and so the time to flush ahead.

| Changes | Seed 1 | Seed 2 | Seed 3 | Duration, seed 2 |
|---|---|---|---|---|
| None | 1.86 s (6.3) | 2.26 s (4.9) | 2.51 s (8.0) | 129 s |
| 1 | 1.85 s (4.4) | | | |
| 2 | 0.39 s (1.8) | | | |
| 1 and 2 | 0.58 s (2.8) | 1.09 s (8.2) | | 110 s |
| 1, 2 and 3 | | 0.21 s (0.5) | | 94 s |

Placement gave the gain. Change 1 alone shortened no flush in its one run; it stays for the disk time that it leaves
to a restarted server's reads. Without the restart delay, seed 3 with all changes took 64 s, and still had flushes of
9.4, 7.9 and 4.2 s after the first wave: waves of 2 s leave too little time, until a long flush provides it.

On 40 separate machines, changes 1 and 2 together with the class archive took the upgrade from 199 s to 95 s (one run
each). After the first wave, 3 of 38 flushes still took over 2.5 s. Most waves of 20 would contain such a flush, which
is the reason for change 3.

A fluid model of 400 servers chose the parameters. It has the job mix, stale load figures, the placement and a
5 MiB/s disk, but no compaction, reads or CPU. It gave 176 s for the waves that had taken 252 s, so it only ranks
variants. Means of two seeds, with 2.3 s restarts:

| Waves that flush ahead | Avoided waves | Model's time for 20 waves |
|---|---|---|
| 8 | 5, by comparison (change 2) | 124 s |
| 8 | 5, excluded | 114 s |
| 8, counted as dirty | 5, excluded | 109 s |
| 12, counted as dirty | 5, excluded (change 3) | 105 s |
| 12, counted as dirty | 7, excluded | 100 s |

Seven avoided waves would put 1.7 times the usual load on the other servers, which was not worth 5 s.

## Not built

- **Restarting the cleanest domain next.** Replicas are placed by their distance in the domain order, which this would
  undo ([warm-replicas.md](warm-replicas.md)).
- **Letting the next wave refuse pushes.** It makes two domains unwritable at once, and gains little when they already
  get no new groups.
- **Flushing ahead before the first wave.** That wave takes 11 to 18 s, because nothing precedes it. A draining server
  already flushes as fast as its disk can, so a wait would only move the time.

## Coordinators

With class archives, three coordinators took 9.8 s on separate machines, under the load of 40 servers. Each spends
1.1 s in its exit, 1.1 to 1.5 s in its start, and up to 1 s until the next one is ordered. The exit was left alone,
because it closes the Raft log in order.

## The simulation with 1,000 servers

`faro-bench simulation --servers 1000 --seeds 1 --faults upgrade --seed S`, on a loaded machine, with 500 executors:

| Seed | Build | Upgrades | Jobs | Violations | Time |
|---|---|---|---|---|---|
| 4 | Before change 3 | 3, with restarts of 5, 1 and 1 s | 11,490 | 0 | 16 min |
| 7 | With change 3 | 1, with restarts of 5 s, overloaded (the 5 s limits are not checked) | 17,382 | 0 | 21 min |

Seeds 1, 3, 6 and 8 drew an upgrade with 90 s restarts, which would take over an hour, and were stopped. Seeds 2 and 5
were stopped at once to free cores. None of these has a verdict. The profile is flat. The largest item, 14%, is the
servers' periodic check of their sessions: every executor connects to most servers, so there were 500,000 connections.
Nothing else that grows with servers times clients stood out, and nothing was changed for it.
