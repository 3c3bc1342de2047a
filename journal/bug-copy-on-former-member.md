# The status was clean although the other copy had been on a removed server

**Found by** a model, by reading the code. The author (a model) reproduced it in the simulation, and found the second and third case while fixing it. None was run on real processes.

A removed or replaced server that reaches neither a leader nor a peer keeps taking writes. Its crash changes no cluster map.

| Case | Result | Cause |
|---|---|---|
| It crashes, and the disk of the other holder fails before that one has copied the blocks | No under-replicated bytes, with the last copies on the failed disk | A misplaced append counted only beside a dead *member*, or after a later loss |
| It crashes after a write of a client of 0.1.0 | One copy, and no repair | Such a push has no topology hash, and the rule for it knew only dead and replaced members |
| One scan sees both a misplaced append and the loss of an unwatched server | As in the first case | The scan applied the loss before it marked the append |

**Fix.** A misplaced append marks its group as a possible last copy if the sender's map may list a former member: the application is older than the removal and the topology hash differs,
or it is older than a replacement. It does so too if the same scan saw a loss elsewhere. A push without a topology hash starts a check if a primary of its group was removed.

Treating every former member like a dead one was rejected. The peers' own repair pushes are misplaced appends too, so after any decommission a single failed disk would have stayed counted.
Checking every push of an application of 0.1.0 after a removal was rejected as well, because that would last as long as the application.

**Tests.** `EarlierClientTest.statusCountsAFailedDisk...` and `blockWithoutATopologyHash...`, and `RepairQueueTest.misplacedAppendCountsAsHiddenIfTheSameScan...`. All failed before.

**Cost.** A replacement leaves the topology hash unchanged. So for an application that is older than one, a single failed disk can stay counted until it is given up.
A client of 0.1.0 still does not report a copy on a server that is neither a primary nor watched, as the guarantees say.

**Open: under a leader before 0.2.1.** An independent tester (a model) showed on real processes that writes of a client of 0.2.0 to a replaced server then keep one copy, with a clean status.
That leader lists no former members, so its map shows the replacement as a crash. No fix was tried. `EarlierLeaderTest.writeOfAnEarlierClientIsRepairedAfterAReplacement` is expected to fail.
