# A release accepted a server that returned without a disk

**Found.** An independent tester, a model, on real processes of `3e94727`: a maintenance that broke one mount on each host went through the whole fleet and exited with 0. Every `disk` partition was then unavailable. An upgrade paused at the first server.

**Cause.** The probe covers only the writable disks. The upgrade also requires a complete checkpoint, which a release cannot, because a reboot may lack one.

**Fix.** A lock records the disks that are in service. Its release fails while one of them is failed, hung or missing, and the lock stays. A disk that was dead before does not count, so it blocks no maintenance.

**Test.** `MaintenanceLocksTest.releaseFailsOnlyForADiskThatWorkedBeforeTheLock`.

**Cost.** One additive field in the lock. Coordinators before 0.2.1 make no such check, and it ends with the lock's time to live.
