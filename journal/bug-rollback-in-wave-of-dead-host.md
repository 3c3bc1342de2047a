# A rollback during the wave of a dead host paused, and a later plan forgot it

**Found.** An independent tester, a model, on real processes of `3e94727`: a host lost power in its wave. A rollback that was started before the wave's timeout paused with nothing rolled back. After a rollback and a rolling restart, the host booted the rejected version.

**Cause.** The rollback skipped only a server that was declared dead, which a drained server under a lock never is. And the answer to a booting supervisor came only from the last plan.

**Fix.** At the timeout, the rollback skips such a server if it is silent. The server's record keeps the rollback's version until it registers again.

The first version derived that answer from the finalized version. A second tester, a model, broke it with a later `finalize`. It would also have overridden a version that was selected by hand on any dead server.
The second version recorded only the servers that the last plan had ordered, and a third tester, a model, put a rolling restart before the rollback. Every dead server now gets the record.
A fourth, a model, showed that a server which returned without a restart kept it past `finalize`, and was downgraded at its next failed start. `finalize` now clears it for every server that is not dead (`finalizationEndsTheRollback...`).

**Test.** `UpgradeVersionsTest.rollbackDuringTheWaveOfADeadHostSkipsIt` and `hostThatBootsAfterARollbackAndARollingRestartLeavesTheRejectedVersion`.

**Cost.** Two additive fields in the server's record.
