# Two fixes of 0.2.1 did not reach clients of earlier versions

**Found by** the developers (models), as the remainders of [reads before a removed server exits](bug-read-before-removed-server-exits.md) and of [copies on an unregistered process](bug-copy-on-unregistered-process.md). Both fixes need code in the client.

## A loss error while a removed server copies its blocks: fixed

On real processes, a client of 0.2.0 with a current map got `DataLossException` for 4 of 12 shuffles while a removed server was copying them. Such a client takes complete answers of all members for the proof of a loss.

**Fix.** A server that no leader answers, or that a leader has refused, announces itself to one peer in each heartbeat interval. If that peer's map does not list it, the peer marks its answers to earlier clients
as incomplete for five intervals. They then wait, as for a failed disk. The same run had no error. Telling all peers was rejected: such a client asks an incomplete server again after 200 ms, so two of them could keep it from asking a third.

**What servers cannot prevent.** Take a removed server that no node can reach, and one that was destroyed. All other nodes get the same messages, and the client does not contact a server outside its map, so it gets the same answers.
After a destruction, the removal must turn the wait into the loss error. So the client reports a loss in both cases. It can also do so for up to one heartbeat after the removal, until the peer has the new map.

**Cost.** Three additive fields, and one more request a second from a server without a leader.

## A disk image from before an unregistered process: open

A server stops as planned, starts without a leader, takes a write, and is restored from an image of the stop. If it reached no other node meanwhile, their state equals that after a long planned restart,
in which the client wrote the other copy to a third server. The push of an earlier client names neither server. So the servers can only refuse such writes, or compare indexes after ordinary restarts too.

| Option | Result |
|---|---|
| An unregistered server refuses those clients | After a restart of the fleet without coordinators, running jobs could not write. That breaks a guarantee. |
| A holder checks each group that such a client writes while a watched server restarts | Tried, and it passes the test. But 6 servers under a client of 0.2.0 then showed 61, 138, 734 and 1,146 MB as under-replicated in four plain restarts, and 0 without it. |

Under-replicated bytes hold back the next wave, and every upgrade from 0.2.0 runs under such clients. A restart without a leader would have needed a further rule. So the second option was undone.

**Tests.** `EarlierClientTest` sends the requests of such a client. `seesNoLossWhileARemovedServerIsCutOffFromAllNodes` and `diskImageFromBeforeAnUnregisteredProcessStartsARepair` are expected to fail.
