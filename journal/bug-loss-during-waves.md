# A read of lost data gets no loss error during long waves (open)

**Found by** the simulation, with seed 15000271 at `3ac2a86`, and again with `--seed 23000034 --faults erase-all,upgrade`. Every disk was erased, and an upgrade with restarts of 90 s followed.
Reads of `replicated` shuffles ended after 120 s with `DataUnavailableException`, which named the partitions and attempts.

**Cause.** The loss error needs a pass in which every member answers. Between two waves all servers ran for only 0.07 to 0.2 s, and a reader can miss that. The next wave waits for delayed reads,
but clients report only those of `disk` durability.

**The checker is right.** It was first thought too strict, because the guarantees allow this error while any member is down. But no server was silent for all of `read.timeout`, and they also say
that the next wave waits for a read that has no other copy. So the checker is unchanged, and a rare seed fails in this way.

**Why it is open.** No fix was run. Clients could report long waits of `replicated` reads too, but that is incomplete and has a price:

- The leader ignores the reports of an application without stored blocks, so that [they cannot stop upgrades](bug-wait-report.md). That is the state after a total loss.
- Reads that wait for a failed disk would hold back the lock under which it is replaced.

Combining answers from different waves would be unsafe, because repair can move a block to a server that has already answered.
The effect is a wait of 120 s and another exception. No wrong byte is delivered, and callers recompute the same maps after both errors.

**Test.** `LossDuringUpgradeTest.readsGetTheLossErrorBetweenLongWaves`, expected to fail. With 12 servers, 4 of its 12 reads failed in this way.
