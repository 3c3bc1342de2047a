# Processes at their limit of open files

A load generator with a connection from each application to each server ran out of file descriptors, and
logged exceptions from a timer. `FileDescriptorExhaustionIT` now runs each kind of process at its limit:
the client under `ulimit -n 512`, and running nodes after `prlimit --nofile=3:`.

| Process | Before | Cause | Now |
|---|---|---|---|
| Client | A write had not ended 60 s after the descriptors were free | Creating the socket threw out of `Network.connect`, after `ServerLink` had marked itself as probing. It never probed again. | The failure reaches `onClosed`, like a refused connection |
| Server | Recovered | A file that cannot be opened fails its disk, and the next probe clears that | Unchanged |
| Coordinator, vote | Three coordinators had no leader 35 s after the descriptors were free | Ratis ends an election whose vote it cannot save, and stays a candidate | It exits after 10 s without a vote request |
| Coordinator, log | One coordinator accepted no change for the remaining minute of the test | Ratis closes its log after a failed write, but reports itself as alive | It exits at once |

With both holders of a flushed shuffle at their limit for 6 s, a Spark job's slowest read took 10.2 s, which is the
interval of the disk probe. No task failed.

## Wrong guesses

- The exception seemed to end the client's repeating timer. It did not, because `SystemPlatform` catches
  it. The timers on Netty's threads did end at their first exception, without a message, and now continue.
- The first coordinator test passed on the faulty code. It killed the leader and restarted it with its
  descriptors, and the two stuck candidates voted for it. The bug shows only if every running coordinator is stuck.

## Why the coordinator exits

Recreating the Ratis server inside the process would avoid the rule that
[some restarts need all three coordinators](coordinator-old-disks.md). It was not built: it is a second start-up
path, it frees no descriptors, and a stuck coordinator already cannot lead.

## A client that stayed at its limit

In two runs on 400 servers, load generators with about 300 sessions reached 20,000 open files during a
disturbance and stayed there for minutes. Reads of intact data failed after 120 s. Most connections were idle, but
closed only after 60 s. A server without a socket counted as down, so writers and readers moved on to spares, which
took every descriptor that became free.

Now `ReclaimingNetwork` sees each stream that has no socket, also one to a coordinator, and closes the client's idle
server connections, at most every 250 ms. Each part was removed by itself, and `SocketLimitTest` was run on a simulated
network with a socket limit:

| Part removed | Result |
|---|---|
| The sweep | With 10 sockets and 30 applications in turn, a commit misses its limit of 1 s |
| A new attempt 50 ms after a sweep, before the server counts as down | 12 and 7 redirected slices with 10 and 15 sockets, instead of 0. With 6 and 7, blocks move to a spare. |
| An open read keeps the connections on which it has located blocks | A read whose consumer paused loses its connection and stalls |
| A server that lacks only a socket must answer again before a loss is reported | A false `DataLossException` after blocks moved to a server that had answered before the sweep |
| A watched link is not idle | No test fails, because its pings count as requests. The condition stays for a delayed loop. |

The first definition of idle, unwatched and without a recent call, was wrong: readers use no watch.

The sweep does not help if the connections of the last 1.5 s exceed the limit. With 6 sockets, the same test saves 16
slices on one disk only, and with 7 it redirects 11. A wait report also counts as a request, and follows up to 1 s
after the work.

With real descriptors, old and new ran once, side by side on 8 pinned cores each of a busy machine:
`ulimit -n 1200; bin/faro-bench upgrade --servers 10 --applications-per-server 15 --period 30s`.

| Client | Result |
|---|---|
| Old | Stopped after 330 s without a report, and still at its limit |
| New | 584 jobs, none failed or wrong. Upgrade 36 s, longest write redirect 0.66 s, longest read wait 0.36 s. The added delay's p99 of 0.66 s misses its target of 0.5 s; that of the noise was 1.46 s. |

This does not compare job delays. The supervisors run in the load generator's process, and in the old run one of them
had no descriptor to restart its server.

At `a8ceb35`, `split-storm --seed 610942` finished three times of three on 8 cores of a busy machine, with redirects of 1.9, 0.75 and 0.70 s and 3 servers for a group.
It had collapsed in two of nine earlier runs, so three do not show that it is fixed.

The change made `FileDescriptorExhaustionIT` fail its own precondition in 15 of 32 runs: the read finished while all descriptors should have been taken, because the writing
client in the same process had idle connections to reclaim. That client is now closed before the read, with the same checks and limits, and 32 of 32 runs pass.

## Which connections a client closes in 0.3.0

A connection is idle if it has no pending request, and no unsaved write or open read depends on it. If none is idle for 250 ms, the client also closes
connections of the applications that wait, and repeats their requests. A `replicated` write needs two sockets.
Meanwhile, drivers connect to a coordinator only for each lease renewal, and those connections go first.
A client closes only its own connections. Those of another `FaroClient` in the process stay open until
that client also fails to create a socket, or for 60 s after their last request.

A server probes a disk on which it could not open a file every 10 s.
