# A decommission or drain succeeded without the only copy

**Found by** independent testers (models), with `upgrade/decommission-missing-disk`, `history/decommission-missing-disk` and `leads/drain-unscanned-disk`.

**Cause.** Both counted what the catalog knew. The blocks of a missing disk or an unscanned segment are not in it, so nothing was pending.

**Fix.** A decommissioning server reports one pending byte while `BlockStore.mayHideBlocks` holds. That stays true until the return of the blocks has raised the loss
count, so no heartbeat shows a gap. The coordinator refuses to start or finish a decommission with a `missing` disk, which also covers older servers. A disk with an
unscanned segment is not `drained`. A plain `faro disk drain` of a missing disk, which silently gave up its blocks, is refused; `--force` does that.

**On the way.** The first version also counted the byte while a failed flush copies blocks away. That would have refused the lock under which a dead disk is replaced.

**Tests.** `DiskFaultRepairTest.aDecommissionDoesNotFinishWhileADiskHidesBlocks`, `MembershipTest.serverWithAMissingDiskIsNotDecommissioned`, `HiddenBlocksTest`,
whose `aDiskWithAnUnscannedSegmentIsNotDrained` covers the state that a review had questioned.

**Cost.** A server with a dead disk needs `faro disk drain --force` before its decommission can finish. `DiskRequest` has one more field.
