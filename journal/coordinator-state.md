# Replicating records, with a leader that runs ahead of the log

## Problem

The coordinators must serve 1,000 servers and 3,000 applications on one core, run in a seeded
simulation, and agree while they run two versions during an upgrade.

## Design

Replicating commands was rejected on paper: two versions could compute different results from one
command. The leader applies a change to its own copy at once and appends the resulting records. Every
response waits until the changes before it are committed. Each log entry names the number of entries
that it builds on and is otherwise ignored, so a late append of a former leader has no effect. After any
failed append, the leader discards its copy. The logic therefore needs only `append` from the log.

## Measurements

`bin/faro-bench control-plane`: 1,000 synthetic servers with 1,000 applications in each inventory, 3,000
applications, 30 starts a second. Latency includes connecting and authenticating. Cores are the sum of
the three processes, JIT compilation included. Each row is one run on a 32-core machine that other work
overloaded, so the rows do not compare cleanly and none is an idle-machine figure.

| Run | Load average | Register p50 / p99 | Cores | During a rolling restart: p99, cores | Failover |
|---|---|---|---|---|---|
| First version, 30 s | 113 | 20 / 110 ms | 1.49 | 181 ms, 1.76 | 4.1 s |
| First version, 50 s | 41 | 8 / 75 ms | 1.27 | 95 ms, 1.77 | 2.4 s |
| Batched writes, 60 s | 95 | 29 / 302 ms | 0.94 | 120 ms, 1.72 | 4.6 s |
| Also a shorter election timeout, log on tmpfs, 60 s | 87 | 8 / 31 ms | 1.06 | 166 ms, 1.54 | 3.3 s |

We expected inventories to dominate. Per-thread CPU time showed the logic's thread at 0.08 cores, the
leader's I/O threads at 0.22, and Ratis's threads at 0.41 across the three processes. The load makes about
110 writes a second, of which only the 30 registrations delay a job. Deletions and application ends now
share one entry every 100 ms, which took Ratis's threads to 0.25 cores.

The tmpfs run suggests that the steady p99 follows the log's `fsync` on a busy disk.

## The cost of a rolling restart

On an idle 8-core machine, the register p99 met its target in both phases (18 and 39 ms), and the cores
did not (1.01 and 1.49). A wave of 50 runs every 0.6 s, so nearly every heartbeat and renewal carried the
whole cluster map, and we blamed that. It was the wrong guess. Three concurrent runs at a load average near
300, where latencies mean nothing:

| Variant | Steady cores | Cores during the restart | Restart |
|---|---|---|---|
| Whole maps | 1.20 | 1.55 | 18.8 s |
| Deltas, fleet load once a tick, controller passes 20 ms apart | 1.21 | 1.51 | 18.7 s |
| The same with `-XX:TieredStopAtLevel=1` | 0.85 | 0.81 | 24.3 s |

The excess is JIT warm-up: the processes are 90 s old, and run the upgrade code for the first time. In a
profile of the restart, the C2 compiler threads took 0.5 of 1.65 cores. The deltas stay, because they save
the leader's network a map of about 30 kB in each of 1,500 responses a second. The flag is not a default: a
coordinator runs for weeks, and the flag's cost for TLS handshakes after a failover is not measured.

A later profile of the restart, on a loaded machine, found no cheap fix either. Of 1.6 cores, the I/O threads of the
three processes took 0.49, the C2 compiler 0.39, the leader's logic 0.29 and Ratis 0.25. The upgrade controller was 10% of
the leader's Java samples, and inventories were 24%.

### Inlining boundaries

In a profile of the first 9 s of the restart, JIT compilation was 47% of the three processes' samples, and 62% of each
follower's. The I/O threads were 22% and the leader's logic 12%. The presumed reason is that the upgrade takes branches that
compiled code had left out, so each large method that inlined one is compiled again.

`--duration 80s`, three rounds. The four variants of a round ran at once, each on 8 cores of an otherwise idle machine.

| Variant | Steady cores | Cores during the restart | Its register p99, ms |
|---|---|---|---|
| Before | 0.71, 0.68, 0.65 | 1.45, 1.44, 1.51 | 32, 29, 34 |
| **`dontinline` for the coordinator's and Ratis's classes** | 0.66, 0.65, 0.63 | 1.09, 1.09, 1.13 | 28, 41, 42 |
| Also for Protobuf messages, futures and streams | 0.67, 0.64, 0.64 | 1.24, 1.06, 1.15 | 30, 26, 30 |
| `-XX:TieredStopAtLevel=1` | 0.65, 0.65, 0.62 | 0.94, 0.90, 0.89 | 30, 23, 23 |

I expected the boundaries to meet the target with `--duration 4m`, where one earlier run without them had taken 1.17. They did
not: three concurrent runs took 1.35, 1.31 and 1.40, and one without them 1.39, with a p99 of 66, 53 and 53 ms against 34.
That host was short of CPU (its virtual CPUs waited 314 s in all, against 3 to 58 s above), so the gain is established only for
processes that are two minutes old. **The target is still missed, and the bottleneck is C2.** A coordinator that has
already run an upgrade was not measured.
