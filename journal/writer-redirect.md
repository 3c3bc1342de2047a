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
