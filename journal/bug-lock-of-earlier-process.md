# A lock reported a restarted server as drained

**Found.** An independent tester, a model, on real processes of `5005d26`: after a crash during `acquire`, or when `maintenance run` was repeated, a server that took writes "may be stopped". The run then took two domains down together.

**Cause.** A lock names an incarnation. A server with another one had no drain order, and so no obstacle. The run took a serving server for a restarted one.

**Fix.** "Drained" is now a fact about the current incarnation. A caller that has stopped nothing sets `drain_restarted`, which moves the lock to it: `acquire` after its first request, and `run` always. Any other renewal fails, because moving the lock would drain a server whose maintenance has just finished. `run` waits for another incarnation than the drained one. The commands also check the status, for coordinators of earlier versions.

A second tester, a model, showed that a repeated run waited for its own lock of a later wave. Locked waves now go first.

**Test.** `MaintenanceLocksTest.restartedServerIsNotReportedAsDrained`, `serverThatCrashesDuringItsDrainDrainsAgain`, `MaintenanceIT.repeatedRunDrainsAndAwaitsTheCurrentProcess`.

**Cost.** One additive field. A renewal after the restart exits with 1 instead of 0.
