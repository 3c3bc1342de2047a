# Tests that changed in 0.2.1, after `3e94727`

This continues [the second part](changed-tests-0.2.1-part-2.md). Each verdict is from a tester, a model, that did not write the change, and comes from reading unless the row says otherwise.
Tests that were only added or refactored are omitted.

| Test | Verdict | Reason |
|---|---|---|
| `ApplicationsTest`, quota | stricter for 0.2.1, **weaker for mixed fleets** | The expected figures are unchanged, but three tests now use the reports of 0.2.1. With those of 0.2.0, one would give 0 instead of 900 bytes, which the manual lists as inexact. |
| `BufferHandoffTest.reusesTheInheritedPagesForNewBlocks` | **slightly weaker** | It failed 12 of 150 runs on busy cores, and now flushes as it writes. It no longer covers a flush backlog. It still failed for both of the tester's page leaks. `reusesTheInheritedPagesDuringAFlushBacklog` covers the backlog again, with blocked disks and the same bound. |
| `SlowFleetTest`, expected failure | stricter check, easier load | It must now pass in `RackLossWithLatencyTest`, with the same fault and limit. Its pushes of 2 KiB could not carry the load without any fault, so it has the default size. The original is [back as an expected failure](bug-rack-loss-with-latency.md#the-send-limit). |
| `CreditTest`, `RequestTest` | same assertions, narrower setup | The detection of stalled disks is off. It is [on again](restored-credit-tests.md). |
| `HiddenLastCopyTest` | asserts more | It no longer covered a server whose disks have all failed, which `statusShowsUnfinishedRepairUntilAServerWhoseDisksAllFailedRecovers` does again. |
| `EarlierLeaderTest.diskCopyFromALockOfALaterLeaderIsNotCurrent` | weaker assertion, now enforced | It asserts exactly what an earlier leader compares. |
| `DiskSnapshotTest.theBlocksReturnWithTheCurrentDisk` | stricter about a stopped store | It no longer covers the return at a checkpoint, which `theBlocksReturnAtACheckpoint` does, without maintenance ticks. |
| `ReadProgressTest` | as strict | It reads another block. |
| `AdaptivePlanIT.keepsJoinWithAnEmptySide` | **weaker** | It runs with the rule excluded. By default, that rerun [now fails with an error](bug-spark-empty-join-side.md), as the price of skipping the other side. |
| Four tests of `f609a80` | **weaker** | They expected a new query on a changed, embedded shuffle to succeed, and now require the error. The mechanism that accepted such queries gave wrong answers. |
| `MaintenanceIT.runFailsForALostDiskAlthoughItsLockHasExpired` | same limits and assertion | It now names its only server. Other tests cover a run without names. |
| `RackLossWithSmallPushesTest`; the later changes of `CreditTest`, `RequestTest`, `HiddenLastCopyTest`, `BufferHandoffTest` and the `hung-disks` fault | as strict or stricter | They restore what the rows above had lost. The two credit tests pause the storage's ticks, so they have no limit in real time. |
| `PySparkIT`, sort of an RDD that was empty | **weaker requirement** | The expected failure demanded sorted rows, and never passed. It now demands the error. |
| `.ci/check-large-upgrade` | stricter, but not as strict as the promise alone | It needs [a second run without the pause](cost-0.2.1.md#100-servers). |
