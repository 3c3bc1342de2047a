# A read of lost data got no loss error during long waves

**Found by** the simulation, with seed 15000271 at `3ac2a86`, and again with `--seed 23000034 --faults erase-all,upgrade`. Every disk was erased, and an upgrade with restarts of 90 s followed.
Reads ended after 120 s with `DataUnavailableException`. The checker was first thought too strict, but no server was silent for all of `read.timeout`.

**Cause.** The loss error needed a pass in which every member answers. Between two waves all servers ran for only 0.07 to 0.2 s, and a reader can miss that.

| Option | Verdict |
|---|---|
| Hold the next wave for long waits of `replicated` reads | Rejected on paper. The leader [ignores the reports](bug-wait-report.md) of an application without stored blocks, which is the state after a total loss. Reads that wait for a failed disk would hold back the lock under which it is replaced. |
| Combine answers from different waves | Unsound by itself: repair can copy a block to a server that has answered, and the source can then lose it. |
| Two passes, with a count of the blocks that each server received between its answers | Sound, but too slow: the second pass waits for another wave, up to 180 s in all. |
| One pass, with evidence that no server has lost a block since it began | Built. |

**Fix.** A repair epoch already rises with every loss of a server, and survives a planned restart. A locate response now states it, or -1 while the leader may not know of the process or of a loss.
If every member lacks a block and states the epoch of a map from before the first request, none had the block at that time, and no copy can arise later. `LossProof` holds this rule and the two passes, which servers of 0.2.1 still need.

Two more changes were needed, because each answer must be collected before its server's wave:

- A read whose holder was down asked all servers only in the last tenth of its timeout. It now does so after 10 s if a holder was removed or has lost blocks since the shuffle began.
  A read that only waits out a restart still asks few servers. Without this part, two of the test's six cases fail.
- Removed servers were probed, and a changed membership was noticed, only at the end of a pass, which then started over. Both now happen as soon as all available servers have answered.

An interrupted pass no longer counts as the first of two.

**Tests.** `LossDuringUpgradeTest.readsGetTheLossErrorDuringLongWaves` was the expected failure, and now covers both durabilities and four phases of a wave. `LossProofTest` has the unsound combination
(`ignoresTheAnswerOfAServerWhoseRepairEpochHasChanged`). Seed 23000034 and 150 new seeds from 33000000 with `--faults erase-all,upgrade` pass. Seed 15000271 passes too, but no longer draws those faults.

**What remains.** A restart of over 110 s, or another loss during the wait, can still give `DataUnavailableException`. So can any wave while servers of 0.2.1 run.

## Replaced tests

The code for servers before 0.2.1 was deleted in the same change.

| Test | Change |
|---|---|
| `PreviousVersionReadTest`, and two cases of `AttemptOrderTest` | Deleted: they ran the read tests against servers of 0.1.0. |
| `GrantTest.sendsOneSliceToAFillingServerThatSendsNoGrant` | The server sends a grant of 0 instead of 0.1.0's `filling`. Same assertion. |
| `LossProofTest.hasTheLeaderConfirmAMapThatHasNoAge` | The servers report an unconfirmed map instead of one without an age. Same limits. |
