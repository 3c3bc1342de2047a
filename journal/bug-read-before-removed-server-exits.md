# Blocks on a removed server that still ran were reported as lost

**Found by** a model, as the remainder of [writes to a removed server](bug-removed-server-takes-writes.md). A reader with a current map got `DataLossException` until that server had copied its blocks.
The simulation excused every `disk` loss during a removal or replacement, and so did not show it.

**Cause.** "Every member has answered" counted as a complete view, although a former member may hold blocks until it exits.

**Fix.** The cluster map names the last 48 removed or replaced servers. Before a reader counts a pass towards a loss, it connects to those that left after its shuffle was registered. While one answers, it keeps searching.
A whole pass must follow the last failed connection, because the server may have copied a block behind the search and exited.

A removed server also exited while a disk hid blocks. It now waits as for any stalled copy. The first version still lost them when the disk returned: the recheck depended on a repair epoch, which no leader raises for a removed server.

**Rejected.** Marking attempts that an unconfirmed server had acknowledged needs no connection. But every attempt of a coordinator outage would be marked, and a real loss of one would wait 120 s.
The addresses in the shuffle handle alone would miss servers that joined or moved later. They are used as well, because a tester (a model) showed that a server of 0.2.0 relays the map without the list (`FormerMembersTest`).

**What no fix can prevent.** If the reader cannot reach the removed server either, it reports a loss. That server looks like a destroyed one, whose removal is documented to turn the wait into the loss error.

**Tests.** In `ServerIdentityTest`: `readWaitsForTheCopy...`, which was expected to fail, `readReportsALossOnce...` and `removedServerWaitsForADisk...`. The simulation now allows no loss when a running server is removed or replaced.
For one that was paused or off, it allows a loss error only for earlier `disk` jobs, and only until that server runs again.

**Cost.** One additive field in the map and in the Raft state, and up to about 3 KB in a handle. If a removed host drops packets, a real loss is reported after one more connection timeout of 2.5 s.
