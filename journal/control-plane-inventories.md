# The tail of registrations at 1,000 servers

**Problem.** In `control-plane`, 0.2.1 answered the slowest 1% of application registrations in 0.2 to 1.8 s, against a target of 0.02 s. Inventories share the leader's loop with registrations.
Each replaced thousands of long-lived objects, and most servers sent theirs within the same 4 s of the 15 s interval.

`bin/faro-bench control-plane --duration 60s`, each run on 8 cores of an otherwise idle 32-core machine. The first three variants ran at once, and alternated with the others. Each row adds one change to the row above.
From the second row on, the benchmark also sends deletion cursors, as real servers do, and times registrations on threads of their own. So that row's gain includes the benchmark's.

| Variant | Registration p99, ms | Cores | During the restart: p99, ms | Cores |
|---|---|---|---|---|
| 0.2.1 | 204, 216, 373 | 0.89, 0.86, 0.96 | 115, 62, 86 | 1.42, 1.43, 1.45 |
| [Quota by committed bytes](quota-by-committed-bytes.md) | 44, 436, 57 | 0.87, 0.85, 0.92 | 36, 48, 51 | 1.39, 1.36, 1.39 |
| Deltas, with a message for each row | 34, 210, 58 | 0.87, 0.85, 0.92 | 45, 69, 45 | 1.39, 1.38, 1.33 |
| Each server's usage in a primitive map | 33, 44, 32 | 0.82, 0.91, 0.88 | 45, 46, 40 | 1.33, 1.47, 1.39 |
| Rows without new shuffles or waits as packed columns | 38, 34, 30 | 0.80, 0.87, 0.85 | 35, 58, 36 | 1.34, 1.41, 1.32 |
| A phase for each server, liveness from the I/O thread, recent deletions kept as messages (six runs) | **16 to 19** | 0.81 to 0.90 | 30 to 64 | 1.22 to 1.45 |

The host was short of CPU in the second round of the first three variants. Failover took 2.0 to 3.1 s on 0.2.1, and 1.9 to 3.4 s in the last row, with two of six runs above the target of 3 s.

**Deltas gain nothing here by themselves.** Every application of the benchmark is active and grows on every holder, so no row can be omitted. They pay for idle applications, which were not measured,
and they make the columns possible, which save 0.02 to 0.04 cores. In that row the benchmark also began to model waits: one row in 20 has them.

**The collector was the first cause of the tail.** With an object for each pair of server and application, a profile showed pauses of 18 to 91 ms on the leader. With primitive maps and columns they took 3 to 16 ms.
**The clustered inventories were probably the second.** The last row's three changes were not measured apart.

**The target of 0.5 cores is missed, as is the p99 during the restart.** I expected inventories to be most of the cost. In profiles on a busy machine they were half of the loop's 0.18 cores.
The leader's I/O threads took 0.23 for about 1,600 requests a second, Raft 0.3 to 0.4 across the three processes, and the JIT compilers 0.1 to 0.35.
Halving that needs fewer log entries than one for each registration, and fewer heartbeats and renewals.

## Batching, and the floor

Per-thread CPU time showed that wake-ups and cold code cost more than the logic. In the steady phase the leader's I/O threads took 0.29 cores and its loop 0.21. Each of 40 log entries a second
cost about 7 ms in the three processes' Ratis threads. Inventories took 0.07 cores, and the polls between coordinators about 0.05.

| Floor, from the profile | Cores |
|---|---|
| The system calls to receive and answer about 1,600 requests a second | 0.07, and up to 0.07 for waking |
| One synced entry for each of 30 registrations a second, at Ratis's cost | 0.2 |
| Inventories and polls | 0.12 |

That is 0.4 to 0.45 before any other logic or compilation. So 0.5 needs a cheaper log than Ratis, or fewer requests, and not tuning.

Single runs on 8 cores of an overloaded machine, not alternated. The first ran under a profiler, so the rows do not establish a gain.

| Variant | p99, ms | Cores | During the restart: p99, ms | Cores | Failover, s |
|---|---|---|---|---|---|
| Before | 23 | 1.09 | 70 | 1.68 | 3.4 |
| Before, with `-XX:TieredStopAtLevel=1` | 28 | 0.98 | 99 | 1.30 | 1.9 |
| The changes below | 26 | 0.86 | 48 | 1.32 | 1.9 |

- Heartbeats and renewals run in batches 10 ms apart, unless the leader is idle.
- Deletions and ends share a registration's log entry. By calculation, that leaves about 32 entries a second.
- A map delta is concatenated from encoded members, and a planned restart no longer recomputes the fleet's loads. These were a fifth of the loop's time during the restart.

They were not measured apart. The first tier alone saves the compiler's time, but made the leader's loop and I/O threads slower by a fifth, so it stays off.

**Failover** was mostly the election: 1.6 of 1.9 s in one run. Ratis sleeps for a random 0.7 to 1.4 s and only then checks for silence, so it can take 2.8 s. A shorter maximum would also make a leader step down
after a shorter `fsync` stall. Instead, a follower whose polls of the leader fail sends Ratis's pre-vote itself after 0.7 s (`EarlyElection`). Two runs with it took 1.9 and 2.6 s; the second shared saturated cores.

## A profile without a peak

A later profile, on 4 cores of an overloaded machine, found nothing large to remove. In cores:

| | Leader | Each follower | Leader during the restart |
|---|---|---|---|
| I/O threads | 0.20 | 0.02 | 0.23 |
| The coordinator's loop | 0.15 | 0 | 0.31 |
| Ratis and the polls | 0.09 | 0.06 | 0.09 |
| JIT compilers | 0.09 | 0.05 | 0.51 |

The compilers' time is spread too: no method took more than 0.35 s of the leader's 7 s during the restart. The loop spent 0.16 s on the start command and its retries, in cold code, which probably explains much of that phase's p99.

Two changes remove work that grew with the fleet. Their gains are CPU time in one profiled run each:

| Change | Before | After |
|---|---|---|
| The heartbeat of a locked server stops at the first server of another domain, and lists no others | 136 ms | 10 ms |
| A map delta is sized without a stream, which counted the members first | 378 ms | 304 ms |

That is about 0.01 cores during the restart, and **three alternating runs show no gain.** Other programs decided these figures: the machine's load average was 32 to 112.

| | p99, ms | Cores | During the restart: p99, ms | Cores |
|---|---|---|---|---|
| Before | 170, 89, 19 | 0.72, 0.47, 0.67 | 344, 96, 36 | 1.16, 0.82, 0.84 |
| After | 124, 16, 26 | 0.62, 0.61, 0.63 | 55, 59, 54 | 0.96, 1.23, 1.04 |

## Liveness

A timestamp on the I/O thread is not enough: a server sends its next heartbeat only after the answer, so a backlog of 1.5 s still looks like silence.
Silence therefore counts from the last answer, and is zero while a heartbeat is unanswered on an open connection (`HeartbeatChannel`). That covers a slow Raft log too.
`serverWhoseHeartbeatWaitsForTheLeaderIsNotSilent` tests the rule. The benchmark has no such backlog, so no gain was measured.

## Deltas

A server sends a delta only after the leader has accepted its previous inventory. A lost answer, a new leader, or more deletions than the leader lists as recent lead to a whole one.
The leader remembers which applications a server has listed, and orders their deletion or refusal from that. The server applies the recent deletions to the shuffles that its deltas omit.
