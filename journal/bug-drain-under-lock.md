# A disk drain under a maintenance lock did not advance

**Found by** a tester (a model), who saw it once. The author (a model) reproduced it on real processes: `faro disk drain` exited with 0, the disk stayed `draining`
while the lock lasted, and it became `drained` after the release. No block was lost.

**Cause.** A locked server has written the checkpoint of its planned stop, which is whole only while each run stays where it lists it. So the compactor moves nothing.
An operator who locks the host, drains a disk and waits for `drained` therefore waited until the lock expired, with no message.

**Fix.** The server refuses a drain between its stop and its resume, and the error says when to repeat it. A drain that started earlier pauses, as before.

Moving data under the lock was rejected. The lock promises that the host may lose power at once, and each moved run would make that restart look like a crash.

**Test.** `DiskReplacementTest.refusesADrainThatAStoppedStoreWouldNotPerform`.

**Cost.** A script that orders a drain under a lock, and waits only after the release, must now order it after the release.
