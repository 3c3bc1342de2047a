# A leaving server relied on a copy in its only peer's memory

**Found by** an independent tester (a model), with `storage/crash-after-failed-flush` and `leads/decommission-to-one-server`. One crash of the remaining server lost saved blocks.

**Cause.** When only one copy would remain, a pushed copy was synced, but a copy that the peer merely listed counted as it was.

**Fix.** For such a goal the listing has the new flag `flush`: the peer lists a page, flushes the shuffle, and only then answers with `flushed`. A page without that
confirmation does not count. Flushing before the listing would miss blocks that arrive between the two.

**What failed on the way.** The existing `flush` request looked sufficient, but it needs the admin role, and a second request could reach another incarnation.
The first version never counted a peer before 0.2.1, which cannot confirm. A reviewer (a model) showed that a pass that repeats for a missing disk then sent it all blocks every 2 s.
Such a peer's listing now counts after one complete synced pass (`SyncedGroupsTest`). Counting it at once for `disk` groups was wrong: another reviewer, a model, lost a block
that a peer with a hung disk listed before its sync.

**Tests.** `RepairTargetTest.decommissionCountsTheLastCopyOnlyOnDisk` and `failedFlushCountsTheLastCopyOnlyOnDisk`. Both failed before. `SyncedGroupsTest` fails with its fix reverted.

**Cost.** Two additive fields. A peer before 0.2.1 never confirms, so it gets one synced duplicate of the `replicated` blocks that it already has.
