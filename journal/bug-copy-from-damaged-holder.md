# A holder counted its own damaged copy

**Found by** the simulation, with the new fault `disk-fault-in-repair`: 1 of 250 seeds. The status was clean while a block had one sound copy.

**Cause.** Peers do not count a run that has failed a read or is only in the cache of a failed disk. But its holder could still read it, pushed it to one peer, and was done.
That peer had checked its groups before the block arrived, and had no reason to check again.

**Fix.** A server with such blocks on any disk sends its copies with the unmatched topology hash, so that the receiver checks the group and adds the missing copy.

**Test.** `RepairTargetTest.copyFromTheCacheOfAFailedDiskGetsAnotherCopy`.

**Cost.** While a disk is failed or missing, the receivers of its server's copies check their groups once more.
