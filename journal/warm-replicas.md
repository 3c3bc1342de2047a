# Reading from the replica that has not restarted

## Problem

At the small profile's peak load, a buffer holds about 90 s of pushes, so undisturbed jobs read from
memory. A restarted server reads the same blocks from a 5 MiB/s disk. The first reader spread its
requests evenly over both replicas, on the wrong guess that a server that is back is as good as any.

## Changes

1. A server announces the cluster map version of its last planned restart. A reader ranks it last if
   that is newer than the map in the shuffle's handle. No clocks are compared.
2. The driver pins a group's two replicas at least a third of the domain order apart. With 20 domains,
   a job that spans at most 6 waves then never sees both restart. With random domains, a group of a job
   that spans 6 waves does so with probability 8% (calculated).

## Measurements

`faro-bench upgrade --servers 10 --period 40s`. The two variants of a row ran at the same time, on a
shared 32-core machine with a load average of 80 to 490. Figures are the p99 added delay, with the p99
noise between two undisturbed periods in parentheses.

| Seed | Neither | Change 1 | Changes 1 and 2 |
|---|---|---|---|
| 1 | 0.50 s (4.0) | 0.27 s (4.0) | |
| 2 | 0.55 s (0.45) | 0.33 s (0.44) | |
| 3 | | 0.57 s (3.4) | 0.73 s (3.0) |
| 4 | | 0.36 s (7.0) | 0.61 s (10.8) |

Change 1 was better in both pairs, of which only seed 2 had little noise. Change 2 showed no gain: it
was worse in both pairs, by less than a tenth of their noise. It is kept for the calculation above, and
because the busiest of 400 servers still gets at most 9 replicas at a mean of 6.3 (`GroupPlannerTest`).
It needs a run on quiet machines; `minDistance` in `GroupPlanner` is the one line to change.

## When both replicas have restarted

Reads still waited 1.1 to 2.2 s on separate machines, although no wave takes two replicas. Faster waves make that more
likely: six waves of 3 s are shorter than a large job. A trace of every wait over 0.4 s, on 20 local servers, showed
fetches from a restarted server's disk. Five reducers that each needed 0.7 MB waited 0.9 s at 5 MiB/s. If another
candidate is down at that moment, the whole wait counts as one for an unavailable server.

A restarted server's disk is idle for its first 30 s, because its buffer is empty. It now uses that time to read its
newest runs back, into at most half of the buffer, in steps that yield to any other disk operation. The blocks are
verified as they are loaded, because reads from the buffer are not.

`faro-bench upgrade --seed 3` on 20 local servers, with waves of about 2 s; one run each, at the same time:

| | Without the preload | With it |
|---|---|---|
| Waits over 0.4 s during the upgrade, of any cause | 24 | 3 |
| The longest | 1.44 s | 0.52 s |
| `max_read_wait_s` | 0.92 | 0 |
| Added p99 of jobs over 10 MB | 1.29 s | 0.47 s |

In two runs without the preload whose upgrades took 110 and 134 s, no such wait was for a restarted server, so the
preload matters only when waves are fast.

## Slow is not unavailable

During a fleet-wide burst, reads reported waits of up to 5.8 s for unavailable servers. The code allowed that with
every server up: once all hinted candidates had a request pending for 0.4 s, the reader asked seven more servers,
which added to the overload, and charged the wait to `read.timeout`. It now waits for the pending answers, and reports
the time as `FETCH`, as it always did for a slow fetch.

This narrows `max_read_wait_s` after that field had missed its target, so figures from overloaded runs before and after
it do not compare. No read became faster by it. A wait still counts in full if a hinted candidate is down or any
request fails or times out. A wait for a slow holder that is draining or cold now adds nothing to the field, so read it
together with `added_delay_max_s`. The history checker uses its own clock; its author reviewed the change.

## Reads that outrun the preload

One `upgrade` run on 32 idle cores reported `max_read_wait_s` = 2.06 and an added maximum of 2.08 s
([flow-control.md](flow-control.md#what-it-costs)). It had no trace, so its cause is inferred from the runs below. They
reproduced reads of up to 4.7 s, but the field itself reached only 1.27 s. No product code changed.

A temporary build of `afa9f5d` logged every request of each read that took over 0.4 s or was charged over 0.1 s, and each
server's disk reads, disk writes and preload. It ran `faro-bench upgrade` with its defaults on 10 cores of a shared machine.
As a control, the same build ran with disk reads exempt from the throttle. The rows are in the order of the runs.

| Run | Disk reads | Longest read during the upgrade, s | Reads over 1 s | `max_read_wait_s` | Added p99, maximum, s | Upgrade, s |
|---|---|---|---|---|---|---|
| 1 | Throttled | 2.51 | 12 | 0.58 | 0.60, 2.45 | 48 |
| 2 | Throttled | 0.50 | 0 | 0 | 0.20, 0.40 | 65 |
| 3 | Exempt | 0.94 | 0 | 0 | 0.84, 2.09 | 66 |
| 4 | Throttled | 4.71 | 4 | 0 | 0.54, 3.98 | 55 |
| 5 | Exempt | 0.87 | 0 | 0 | 0.55, 0.97 | 60 |
| 6 | Throttled | 1.28 | 5 | 1.27 | 0.50, 1.24 | 67 |
| 7 | Throttled | 0.92 | 0 | 0 | 0.32, 0.97 | 63 |
| 8 | Throttled | 0.72 | 0 | 0 | 0.36, 0.74 | 59 |
| 9 | Throttled | 0.52 | 0 | 0.25 | 0.26, 0.38 | 52 |
| 10 | Exempt | 0.41 | 0 | 0 | 0.11, 0.17 | 41 |

Ten cores are too few for 20 servers: at times none was idle, which explains reads of up to 1 s without any disk access and makes
the added delays incomparable with those on 32 cores. The control is weak evidence, because four throttled runs had no slow
read either. Two runs with `--servers 12 --period 40s` (seeds 1 and 2) always had an idle core during the upgrade. Their jobs
are smaller; the longest read took 0.83 s, while a restarted server read 2.9 MB from disk.

### Cause

Of the 21 reads over 1 s, 20 belong to three episodes. In each, a large job outlived the restart of one replica, and read
while the other replica was down or had restarted too. The other read took 1.005 s, with 0.1 to 0.9 idle cores.

| Run | Replica | Time since its start | Queued for preload | Read from its disk | That at 5 MiB/s | Other replica | Longest read |
|---|---|---|---|---|---|---|---|
| 1 | Server 15 | 0.3 s | 107 MB | 11.0 MB | 2.1 s | Up for 10 s; read 9.0 MB from disk | 2.5 s |
| 4 | Server 14 | 16.5 s | 137 MB | 19.3 MB | 3.7 s | Not connected; in the last wave | 4.7 s |
| 6 | Server 14 | 14.6 s | 57 MB | 3.0 MB | 0.6 s | Down | 1.3 s |

The disks were saturated throughout; in runs 4 and 6 the flush took the rest of the bandwidth. The preload had not reached
these runs. It needs 11 to 26 s of an idle disk for those sizes, whereas six waves take about 10 to 20 s.
The disk is also not idle for 30 s, as assumed above: in run 4, the flush used it for 10 of the first 16 s.

Whether such a read counts in `max_read_wait_s` depends on timing. In run 6, the index request to the live replica took
0.75 s because it read its inline blocks from disk. That is over the hedge delay of 0.4 s and the other replica was down, so
the whole wait was charged. In run 4, the index arrived in 0.1 s, and 4.5 s of fetches counted as `FETCH`. A value of 0 thus
does not show that every read was fast.

### Wrong guesses

| Guess | Evidence against it |
|---|---|
| 2.06 s is a 2 s timer: the server's read stall detection, or the reader's `FAILOVER_PERIOD` | No traced read had a stall error. The only failures were connections closed by an exiting server. |
| An exiting server holds reads for `ACCEPTED_READ_TIMEOUT`, also 2 s | No exit took more than 0.35 s. |
| Probe backoff, a lost SYN, or a listener that does not answer | Each of the 20 reads ended with a response from the server with the saturated disk. A link can lag: in run 1, one was still unconnected 0.2 s into a read, but its server was disk-bound too. |
| The cold JVM | In runs 4 and 6 the process was 15 s old, and the disk reads account for the time. |

### Options, none built

| Option | Why not |
|---|---|
| Start a wave only after the earlier waves' preloads | It removes the cause, but six waves would take at least as long as one preload with its interruptions. That risks the 120 s target for the upgrade. |
| No inline blocks in a hedged index request | In run 1, a hedge read 1 MB from one saturated disk that was also fetched from the other. The gain would be a part of that episode, and nothing in run 4. |
| Preload the oldest runs first, or ahead of the flush | The server does not know which shuffle is read next, and delaying the flush lengthens the time without a copy on disk. |
| Do not charge a wait while one replica is answering | The field would meet its target, and no read would be faster. |
