# A rollback during a wave failed, and declared a server dead

**Found.** An independent tester, a model, on real processes of `5005d26`: a server that was down for its wave was dead 10 s after `rollback`, and the rollback paused when it returned with the new version.

**Cause.** The rollback dropped the wave's lock, which ends a server's restart time. It then ordered the exit of a process that had already exited on the earlier order.

**Fix.** The wave becomes the rollback's first wave, with its lock and the new target. A server that returns with another version, after an order from before the rollback, is ordered once more.

**Test.** `UpgradeVersionsTest.rollbackKeepsTheLockOfAServerThatIsDownAndThenRestartsItAgain`. The existing property test missed it, because its fake supervisor asked the coordinators before every start.

**Cost.** One additive field.
