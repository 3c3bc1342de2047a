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

## The rules in 0.3.0

A read first locates all its blocks. It then fetches them in order, in batches of up to 4 MiB, and prefetches four batches. Each server returns
up to 1 MiB of blocks with the locations, so a small read from memory takes one round trip.

While a client's reads are single partitions of up to 4 KiB that lie close together, it reads ahead: one request fetches a range of 128 partitions.
Clients that interleave their partitions each transfer the whole range.

The reader prefers blocks that are in a server's memory. It reads the others from the replica with the shortest disk queue, preferably one that is not draining.
It avoids, and leaves during a read, a replica whose disks have delivered under a third of the other's rate in the last 30 s.
If a request takes three times the median latency, and at least 0.5 s, it sends a duplicate to another replica and cancels the slower of the two.

A request stays pending while its server reports that the queue advances, or a response is arriving. After `request-timeout` without either, it is retried.
A wait counts towards `read.timeout` once a needed block has no location on an available server. Of the time in an advancing queue of a server that holds
the block, only the first 5 s count. A pause of the client's process does not count.

| Event | The reader |
|---|---|
| A server is down | Resumes at another replica, at the block boundary |
| A disk fails, or a read of it stalls for 2 s | Reads another replica, or waits for the disk if it has the only copy |
| A block fails its checksum | Reports it and reads another copy, or retries the only one |
| No server that the writers used is available | Searches the candidates to which [repair](../docs/server.md#repair-and-decommission) copies, and one more every 10 s. It searches all servers in the last tenth of `read.timeout`, and after 10 s if a holder has lost blocks or was removed. |
| Every server has answered, and a block is still missing | Reports a loss once a leader has confirmed the members, and repair cannot have moved the block past the search. That takes two passes in which no server was down, or one in which none has lost a block, which may span an upgrade's waves. |

`findMissingAttempts` always waits for the answers of the available servers, each until its request fails. It also needs a current cluster map. Without a leader, that request takes 5 s with three coordinators
and 8 s with five: it runs during a timeout of at least that length, and after a shorter one.
