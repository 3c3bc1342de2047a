# A rollback paused for a server that was already dead

**Found.** An independent tester, a model, on real processes of `a73963f`: after an upgrade had paused for a dead host, the rollback waited the whole restart timeout for it, and paused with nothing rolled back.

**Cause.** A failed server goes first even if it is dead, because one that cannot start looks the same and returns with the previous version. Its timeout counted as a new failure.

**Fix.** A server that failed before the rollback and is still dead at the timeout is skipped, like any dead server.

Putting dead servers last removed the wait, but broke the promise that failed servers go first: one that could not start came back in the first wave and was restarted once more. That was undone, so the wait remains.

A second tester, a model, showed that a skipped host later booted the rejected version, from the `target-version` file of its drain. A supervisor that starts with such a file, or on trial, now asks the coordinators first. Supervisors before 0.2.1 do not; repeating the rollback reaches their servers.

**Test.** `UpgradeTest.rollbackSkipsAFailedServerThatStaysDead`, `UpgradeIT.hostThatBootsAfterARollbackLeavesTheRejectedVersion`.

**Cost.** None.
