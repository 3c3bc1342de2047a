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
