# How a reader finds blocks and declares loss

## Problem

Repair and decommission can put a block on any server, so a loss is certain only after all have
answered. But 10,000 readers that wait out a restart must not each connect to 400 servers.

## First version, and what was wrong with it

It asked the hinted candidates, then two more, then one more every 10 s while a hinted one was down.
Loss took two complete passes. The simulation and `faro-bench faults` found four defects:

| Defect | Cause | Fix |
|---|---|---|
| A false `DataLossException` within 80 ms | The only copy was corrupted in transit twice, once in each pass | A checksum failure is never evidence of loss. The server confirms by omitting the block |
| A 5.5 s wait although a repaired copy existed | Repair accepts any of the first six live candidates; the reader asked five in all | Seven live candidates past the hint, at once |
| A 20 s wait for a copy made during the wait | A server that had answered was not asked again | Those candidates are asked again every 0.2 to 4 s |
| `DataUnavailableException` after 120 s for erased data | During 90 s waves some server is always down, so the second pass never ended | The second pass asks only the available servers; earlier answers of the others count |

The second pass stays: without it, `findsBlocksThatMoveToAServerThatHasAlreadyAnswered` reports a false
loss. A reader that waits 90 s in a cluster of 60 now asks at most 19 servers.

## Unavailable disks

Index requests are hedged after 0.4 s, and fetches are not. On a 5 MiB/s disk, one reader's 16 MiB of
prefetch already takes 3 s, so a hedge would double the load of a fleet that is merely slow. At first, a
fetch on a hung disk therefore waited for the server's disk timeout of 20 s.

Only the server can tell a queue from a stall. It now cancels the reads of a disk on which one read call
has taken 2 s, so the work moves to the other replica and is not duplicated. Cancelling unconditionally
would starve the reader of a slow only copy. So the request asks for it (`fail_on_stall`), and a read
stops asking 2 s after its first failure at that server.

A server also used to omit the blocks of a failed disk silently, which turned a transient fault into a
`DataLossException`. Its answer is now marked incomplete, and does not count towards a loss. The cost is
that data on a disk that never recovers is reported only after `read.timeout`.

## A false loss behind a slow second answer

The second pass accepted the earlier answer of any server that could not be asked, which included one whose repeated query was pending for over 0.5 s. If the
blocks had just moved there, the read reported a loss. An independent review found it, and `reportsNoLossWhileARepeatedQueryIsPending` reproduced it. The search now waits for that answer.

The same review found one case that remains, and was not reproduced. A connection is closed to free a socket, and cannot be reopened for another reason. That server's
earlier answer then counts, as it does for any server that is down.
