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
