# How a writer leaves a server

## Problem

A writer must leave a draining, dead or slow server quickly, without a coordinator, and without
scattering a group over more than three servers. Two kinds of knowledge mislead it: a failure that is
already over, and a connection that has not opened yet.

## Decisions

| Question | Rejected | Chosen |
|---|---|---|
| When to use a fourth server | When two of the first three are marked failed. The first mark is stale between two waves | Only on evidence from after the latest failure; older evidence is probed again at once |
| An opening connection | Waiting for it costs 2.5 s if the host drops packets. Skipping it puts each job's first blocks on whichever two servers connect first | It keeps its turn for 50 ms, or not at all if the cluster map reports maintenance |
| Maintenance in the cluster map | Excluding the server: a handle's map is never updated for a running task | A hint that shortens waits. A probe decides |
| Disk acknowledgement | When only one server is connected | Only when every other domain has failed a probe |
| A slow or full server | Per-server queues alone: the attempt's bounded buffer fills with that server's blocks | After 0.5 s, one more copy to the third candidate, if that one is neither stalled nor congested |
| The first of two acknowledgements | Valid while its connection is open. An idle connection outlives a server that lost power | Also, the server must have answered at most 250 ms before the second one, or it is probed |

The rejected options were ruled out by reasoning, not benchmarked. Four were checked by changing the
code back; each then fails a test of `ClientWriteTest`:

| Change | Failing test |
|---|---|
| Accept evidence of any age | `staysOnThreeServersThroughBackToBackWaves` |
| Do not wait for an opening connection | `asksForNoDiskAcknowledgementWhileAConnectionIsOpening` |
| Keep an acknowledgement whose connection ended | `discardsAnAcknowledgementWhoseServerCrashedBeforeTheSecond` |
| No 250 ms rule | The power loss case of the same test |

## Result

In eight runs of `faro-bench upgrade --servers 10`, no group that was not hot used more than 3 servers.
The longest redirect was 0.17 and 0.79 s in the two runs with the least noise, and 1.4 to 5.9 s in the
others, on a machine with a load average of 80 to 490 on 32 cores. In the two of those that were
examined, the maximum was reached during the warm-up, before the upgrade.

## The rules in 0.3.0

A writer sends a group's blocks in *slices*. Each slice goes to the first two available of the group's three
[primaries](../docs/architecture.md#placement). The next five candidates are *spares*. [Flow control](../docs/server.md) limits the bytes in flight.

A push or a credit request is *late* after three times the median latency of pushes, and at least 0.5 s. It is *overdue* after three times as long.
A push is late from 0.1 s if it has taken eight times as long as the median and as the slice's other copy.
A disk acknowledgement may take four times as long, and all pushes six times as long while they are late at over a tenth of the servers and at least three.

| Event | The writer |
|---|---|
| A server drains or is down | Resends its unacknowledged slices to the next candidate at once, ahead of other slices |
| Two primaries are down | Tries them again, then uses a spare |
| A server has timed out in the last 10 s | Uses only servers that have just answered. If a second is silent, it probes the spares, and then ever more servers, unless answers are late in general. |
| A request is late, or a connection takes over 50 ms to open | Also uses the third primary. If that copy wins, the client avoids the slow server for 20 times the wait, at most 10 s, and pings it instead. Pings that take 250 ms too long keep it late, for readers too, and overdue from 1.5 s in all. |
| A request is overdue | Does the same with a spare. While several of the servers in use are full, only a redirected slice leaves a full one, so an overload does not scatter groups. |
| A server is [isolated](../docs/server.md#membership) from the other nodes | Uses it only if no other server is available |
| Only one rack is available | Sends copies to two upgrade domains, and asks one of the servers for a disk acknowledgement |
| Only one upgrade domain is available, or one server has disk space | Sends one copy, and asks for a disk acknowledgement |
| No server is available | Asks for a newer cluster map, and waits up to `write.timeout` |
| The disks of all servers in service are full for 3 s, or the application is over its quota | Throws `OutOfSpaceException` |
| A server signals a [hot group](../docs/server.md#hot-groups) | Sends later slices to the candidates of the signalled split level |
