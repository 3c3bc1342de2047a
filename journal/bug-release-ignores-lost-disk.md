# A release accepted a server that returned without a disk

**Found.** An independent tester, a model, on real processes of `3e94727`: a maintenance that broke one mount on each host went through the whole fleet and exited with 0. Every `disk` partition was then unavailable. An upgrade paused at the first server.

**Cause.** The probe covers only the writable disks. The upgrade also requires a complete checkpoint, which a release cannot, because a reboot may lack one.

**Fix.** A lock records the disks that are in service. Its release fails while one of them is failed, hung or missing, and the lock stays. A disk that was dead before does not count, so it blocks no maintenance.

A second tester, a model, found three gaps. Erasing all disks passed; it now fails if an application has `disk` durability, because repair restores everything else. The failed run could not be repeated; the next run now takes its lock over.
And a lock from a leader that had not heard the server recorded no disk; a renewal now adds them.
That takeover drained a serving process without admission, so a third tester, a model, got two domains down together. So did the takeover after a failed executable. Both now wait like a new lock (`nextRunDrainsARestartedServerOnlyWhileNoOtherDomainIsDown`).
The second tester also passed the check with an executable that outlasts the lock, and under a leader of 0.2.0. `run` therefore compares the disks itself too (`MaintenanceIT.runFailsForALostDiskAlthoughItsLockHasExpired`).
The third tester showed that this comparison missed erased disks, which are healthy. The status now has each server's last replacement (`runFailsForErasedOnlyCopiesAlthoughItsLockHasExpired`).
A leader of 0.2.0 shows only that a start was not clean, so there `run` also stops after a harmless kill while an application has `disk` durability.
A fourth tester, a model, passed the check with erased disks at other paths, and the admission with a drained server that still served reads. The check no longer compares the paths of an erased server, and every takeover of a live server waits.
A fifth showed that it then also waited for a delayed read of its own stopped server, until the read failed. It now ignores such reads while a server of the lock is down.

**Test.** `MaintenanceLocksTest.releaseFailsOnlyForADiskThatWorkedBeforeTheLock`, and the tests after it.

**Cost.** Additive fields in the lock and the status. A separate `release` has no earlier state of its own, so it checks no disk after the lock's time to live, or under coordinators before 0.2.1.
