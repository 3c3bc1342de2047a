# Deletions, quotas and delayed reads in the coordinator

## Deletions

0.1.0 kept 10,000 deletions for each application, and 64 once there were 200,000 in all. It evicted the oldest whether
or not a server had seen it: of 20,000 at once, 10,000 stayed on healthy servers.

| Option | Result |
|---|---|
| Accept part of a renewal's deletions | Clients of 0.1.0 take any success to mean all. Failing the call after accepting a part does not converge: the retry adds the evicted part again. |
| Keep each deletion until every server that is not dead has it | A server under a 20-minute lock could then block renewals, which also carry the cluster map. |
| Store ranges of shuffle ids | Coordinators of 0.1.0 could not read the state. |
| One queue of 200,000; evict only what every running server has applied; otherwise refuse the whole renewal | Chosen. A refusal lasts about one inventory interval, and a restarting server has the next 200,000 deletions to return. |

A server has applied everything before the oldest deletion that its last inventory still needs, so the leader keeps one
number for each server.

## Quota

A crash did two things. The dead server's disks left the default quota, and its last inventory stayed in the usage while
repair added copies. With four servers, an application at 69% went to 69 x 1.25 / 0.75 = 115%.

Remembering the last reported size in the leader would not survive a failover, so each server's size is in the replicated
state. It is rewritten only after a change of 1/32, because other users of a file system move its free space all the time.

Dropping the dead server's usage was not enough: nothing deletes the surplus copies when it returns, so the usage still
rose by a quarter, only later. What a server holds at its return now does not count. That discount is not replicated, and
it falls only when the server reports fewer bytes, so it can be too generous by one server's share.

## Wait reports

Clients reported their waits every 5 s and not at their end, so a short job's summary could miss the wait that mattered.
They now report every second, and only if they have waited. The last second can still be missing.

## Reads with one copy

Waves were spaced by twice their duration, which assumes that a read ends in that time. A slower one met two 90 s restarts
and exceeded its 120 s. Blocking on any open read would let one long reducer block an upgrade. Clients now report the
least time left to a read that has already waited, and a lock is refused only while that is shorter than the last lock
plus the reports' delay. The fixed spacing stays, for clients of 0.1.0 and for a new leader that has no reports yet.

## Leases and reports in 0.3.0

With no active server, a lease's time counts while the leader hears any server. For a driver that a new leader has not heard, any absent server keeps the lease.
A server in a planned stop counts as absent only once it is dead, because it may have started again behind a partition. The lease starts again when the server returns.

Each server reports what it stores at an interval of 15 ms times the server count, and at least 1 s
(6 s for 400 servers). Deletions and the quota take effect with the response to the next report.
A report has only the changes since the previous one. Usage is not in the log: a new leader gets whole reports, and the drivers' totals.
