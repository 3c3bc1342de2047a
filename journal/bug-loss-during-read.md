# A loss during a read named only the attempts of the current batches

**Found by** an independent tester (a model), with `client/loss-during-read`. The only holder was erased under an open reader, and another task reconnected to it.

**Cause.** A failed fetch forgets all locations on its server, but a fetch that succeeds with no blocks forgot only the blocks that it had asked for.
The later attempts kept their outdated locations, and so were not named.

**Fix.** Before the last pass of a search, a read that has once been complete forgets every location that it has not fetched from yet. Forgetting only those on the one server
was rejected, because a second erased server that no fetch has reached yet would hide its attempts in the same way.

**Test.** `LossProofTest.namesEveryAttemptThatIsLostDuringTheRead`. The case now names 36 of 36 attempts.

**Cost.** A running read lists its remaining blocks once more before it reports a loss.
