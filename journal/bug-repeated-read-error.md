# Two read errors ended the repair of a last copy, and a decommission dropped it

**Found by** an independent tester (a model), on real processes. One of two servers returned with empty disks, and the other's segment reads failed for 25 s while its probes passed.
Afterwards every block was readable, but none was copied. `decommission --wait` and `server remove` exited with 0, and 4 of 4 reads got `DataLossException`.

**Cause.** A run's second read error counts as a [known bad sector](bug-repair-after-disk-fault.md), so the next probe starts no repair. The same holds for the first error of a
[returned run](bug-returned-runs.md) after a restart. The status counted the group as [hidden](bug-status-ignores-failed-disk.md), but a decommission looked only at pending bytes and at the disk's state.

**Fix.** A decommission does not finish while bytes are hidden. Hidden groups are checked again after a delay that doubles from 10 s to 5 minutes.
Only groups whose other copy may be lost are retried, so a bad sector alone still starts no endless repair.

We thought that a removed server needed no change, because it checks all groups again after each failure of a disk. A second tester (a model) forced the removal between two retries of a decommission,
and the server exited without its readable last copies. It now retries them at once, and does not count its copy as finished while bytes are hidden (`serverThatIsRemovedBetweenTwoRetries...`, which failed before).
That tester also showed that another missing disk stopped the retries, which ran only while no disk hid blocks. They no longer depend on that (`lastCopyIsRetriedAfterReadErrors...`, which failed before).

**Open.** With a permanent bad sector, the waiting decommission also blocks that server's lock, and `disk drain --force` is refused while the disk passes its probes.
No data is lost, and no fix was tried. `serverWhoseDecommissionWaitsForABadSectorCanBeLocked` is expected to fail.

**Tests.** `HiddenLastCopyTest.decommissionWaitsForALastCopyThatFailsItsReads` and `repairFinishesAfterRepeatedReadErrors...` failed before. `removedServerWaitsFor...` passed before too.

**Cost.** A permanent bad sector in such a group fails its disk at each retry, which starts a check on the whole fleet. It also holds back a decommission until the shuffle is deleted or the disk is given up,
even if the peers have the blocks, because the count is an upper bound.
