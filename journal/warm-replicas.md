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
