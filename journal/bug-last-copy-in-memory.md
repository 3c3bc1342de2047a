# A leaving server relied on a copy in its only peer's memory

**Found by** an independent tester (a model), with `storage/crash-after-failed-flush` and `leads/decommission-to-one-server`. One crash of the remaining server lost saved blocks.

**Cause.** When only one copy would remain, a pushed copy was synced, but a copy that the peer merely listed counted as it was.

**Fix.** For such a goal the listing has the new flag `flush`: the peer lists a page, flushes the shuffle, and only then answers with `flushed`. A page without that
confirmation does not count. Flushing before the listing would miss blocks that arrive between the two.

**What failed on the way.** The existing `flush` request looked sufficient, but it needs the admin role, and a second request could reach another incarnation.

**Tests.** `RepairTargetTest.decommissionCountsTheLastCopyOnlyOnDisk` and `failedFlushCountsTheLastCopyOnlyOnDisk`. Both failed before.

**Cost.** Two additive fields. A peer before 0.2.1 never confirms, so it gets a synced duplicate of the blocks that it already has.
