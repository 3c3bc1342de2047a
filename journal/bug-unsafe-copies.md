# Repair counted copies that were known to be damaged

**Found by** independent testers (models), with `storage/repair-bad-sectors`, `history/forgotten-bad-sector`, `cached-copy-of-dead-disk`, `leads/corruption-after-crash`
and `bad-sector-after-restart`. The status was clean, and the loss of the other holder lost the blocks.

**Causes.** Repair used the readers' listing, which has every block that is worth trying. One flag meant both "omit this run now" and "this run has failed", and a probe of
another file cleared it. Marks of corruption reached the disk only with the periodic checkpoint, and those of read errors never.

**Fix.** A peer's listing omits the runs of failed, hung and unmounted disks, and runs that have failed a read. That mark lasts until the run is written again. Readers
try such a run again after each probe. Damage starts a checkpoint at once. Every disk's checkpoint lists the marked runs, because their own disk may take no writes.
A server that copies blocks while one of its disks has failed makes the receiver check the group, so that it does not count itself as the second copy.

**Tests.** `SafeCopyTest`, and two tests of `DiskFaultRepairTest`.

**Cost.** A transient read error makes one needless copy of the run. Checkpoints have an optional last list, which earlier versions ignore.
