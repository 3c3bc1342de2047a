# A restart kept the failed disk's copies and dropped the good ones

**Found by** an independent tester (a model), with `storage/restart-after-evacuation`. A review found the same tie between an acknowledged batch and one whose sync had failed.

**Cause.** Of two copies of a run, recovery preferred one that any checkpoint listed, and then the first directory. A failed disk keeps its old checkpoint.

**Fix.** `RunInstaller` drops a copy only if a later checkpoint lists the other, or the other is where a planned stop left the run. Otherwise it keeps both under
different run ids, and readers discard the duplicates. A disk that has recorded its own drain is not recovered at all.

**On the way.** "Keep the copy that the newest checkpoint lists" is not enough. After a crash during an evacuation, that is the copy on the failed disk.
The first version skipped every disk that the newest list called drained. A reviewer (a model) showed that one which could not record its drain takes writes again
while the other disks are absent. It is now drained again (`DiskReplacementTest.recoversADrainedDiskThatTookWritesWithoutKnowingOfItsDrain`).

**Tests.** `SafeCopyTest.aRestartKeepsTheCopiesThatWereMovedOffAFailedDisk`, after a stop and after a crash, and `recoveryKeepsBothCopiesOfARunThatNoCheckpointLists`.

**Cost.** After a crash, the runs that were moved since the last checkpoint may be stored twice until their shuffle is deleted.
