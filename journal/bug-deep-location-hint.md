# One redirected slice slowed every read of its attempt

**Found by** reading, as a lead for the shuffle over 400 servers that [fell behind by 326 s](scale.md). That run was not repeated, so this may not be its cause.

**Cause.** An attempt's location hint is the deepest candidate that it used in any group. A read whose blocks were on the primaries' disks first asked every hinted candidate
for blocks in memory, one after another and each on a new connection. With a hint of 201, a read of 300 bytes missed a limit of 1 s on the simulated network.

**Fix.** Candidates beyond the eight spares no longer delay the read from the disks of earlier ones. They are asked only if blocks are still missing.
A hint for each group would be exact, but would change the commit record.

**Test.** `SpareSearchTest.aDeepHintDoesNotDelayAReadFromTheDisksOfThePrimaries`.

**Cost.** A block that is cached only on such a deep candidate is read from another replica's disk.
