# A holder counted its own damaged copy

**Found by** the simulation, with the new fault `disk-fault-in-repair`: 1 of 250 seeds. The status was clean while a block had one sound copy.

**Cause.** Peers do not count a run that has failed a read or is only in the cache of a failed disk. But its holder could still read it, pushed it to one peer, and was done.
That peer had checked its groups before the block arrived, and had no reason to check again.

**Fix.** A pass first copies the sound blocks. If the store has omitted any, it copies the rest with the unmatched topology hash, so that the receiver checks the group and adds the missing copy.

**What failed on the way.** Deciding by the state of the disks misses a damaged run on a disk that has passed its probe, which was this seed's case.

**Test.** `RepairTargetTest.copyFromTheCacheOfAFailedDiskGetsAnotherCopy`, which fails with the fix reverted.

**Cost.** While a disk is failed or missing, a pass lists its group twice.
