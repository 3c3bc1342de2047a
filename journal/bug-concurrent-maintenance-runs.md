# Two maintenance runs shared one lock

**Found.** An independent tester, a model, on real processes of `a73963f`: a second `maintenance run` did not wait for the first. Two domains went down together, reads failed, and both commands exited with 0.

**Cause.** A lock's id comes from its first server, and a request with an existing id renews it. That lets a repeated run continue after a failure, but it cannot be told from a concurrent run, or from the `acquire` of another tool.

**Fix.** Each wave of a run has a random owner id. A request of another owner waits, and a run releases only its own lock. A run that fails abandons the lock, which the next command may take over. A run that is interrupted does not, because its executable may still stop a server.

The same mistake was in `release`: naming one server ended the lock of all. It now fails unless every server is named.

**Test.** `MaintenanceIT.concurrentCommandsWaitForTheWaveOfARun`, and in `MaintenanceLocksTest`: `anotherCallerWaitsForALockUntilItsOwnerAbandonsIt`, `runWaitsForTheLockOfAnAcquire` and `releaseMustNameEveryServerOfItsLock`.

**Cost.** Four additive fields and one method. After an interrupted run, the next waits for `release` or the lock's expiry. Coordinators before 0.2.1 ignore the owner, so a run keeps only the owner that the answer confirms. Without that, a tester, a model, saw a lock stay for its time to live after a change of the leader.
