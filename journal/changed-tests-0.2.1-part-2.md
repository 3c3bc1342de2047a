# Tests that changed in 0.2.1, from `cfe88c2` to `21434fe`

Checked by a model that wrote none of the changes. It continues [the first part](changed-tests-0.2.1.md), and also covers `58440e0` and `77c7084`.
Verdicts come from reading, except where a row says that I ran something. Each run was on 4 shared cores.

Ids such as P28 are those of the testers' list of promises.

## Removed or altered checks

| Test | Verdict | Reason |
|---|---|---|
| `overload --stopped-domains 3` | as strict for what is promised | The old run was wrong: P3 allows this loss. Only a loss error after a power cut of several domains is excused, and only with evidence from the wire. That evidence is for each attempt, not each block, and the other reads of an excused job get no verdict. I ran seed 610936 on `6d11194`: exit code 0, 5 explained losses, redirects of at most 1.8 s. |
| `idle-upgrade` | was weaker; as strict for what is promised since `21434fe` | The 5 s for large reads was [wrong](bug-overload-tests.md). But `--finish-time` also removed the burst, which checks P22 and P23, and which `faults` does not have on throttled disks. The unchanged run is back, and excuses only stages that read over 1 MiB. **It has passed once, on idle cores and a tmpfs; two runs on shared hardware still fail.** I ran only the variant with `--finish-time`, on `6d11194` and a shared disk: no violation in 1,689 jobs. |
| `DelayCheck`, `FailureCheck`, `Impact` | as strict | The two new impacts change nothing in a history without them. |
| Simulation, `hideBlocks` | **weaker in `9515d9f`;** restored by `58440e0` | The fault was lengthened after seed 9510050 failed. The test was right: the status was clean while a block's last copy was on a failed disk, against P51. I reproduced the failure on `877ab12`. The seed now draws other faults, so it proves nothing. The bug is now [fixed](bug-status-ignores-failed-disk.md). |
| Simulation, removals and replacements | stricter | Three fault kinds no longer allow a loss, except to a `disk` read while a replaced server is paused or off. |
| `SimulationTest`, seeds 1 to 120 | as strict | There are 43 fault kinds instead of 42, so each seed draws other faults. With only the 42 kinds, the 120 seeds pass on `6d11194`. |
| `EmbeddedResultIT`, reruns after an error | **weaker** | Three tests required that a new query on the same shuffle is right. They now create the shuffle again, and one requires that a plain `count` fails. The old assertions were valid (P129). Two expected failures now show [the regression](bug-spark-new-queries-after-change.md). |
| `EmbeddedResultIT.keepsLimitOrFails...` (expected failure, removed) | stricter | `AdaptivePlanIT.keepsLimit` accepts no error. |
| `EmbeddedResultIT`, other edits | as strict | One error must now contain "is nondeterministic", but anywhere in its stack trace. |
| `PickleHasherTest`, `recomputation.py` | stricter on wrong answers, **weaker on survival** | Dicts in another order had to survive a loss, and must now count as changed. A program can observe that order, so the change is defensible. New jobs cover lists, sums and dicts over fixed input, which closes the first part's gap. |
| `FileDescriptorExhaustionIT`, client | as strict | The old precondition was wrong, because the client may free a descriptor. The checks and time limits are the same. Like the class's other tests, it is now skipped without `prlimit`. |
| `SyncedGroupsTest` | stricter | The old test took a `disk` group for synced without a pass, which was the bug. The old assertion remains after a pass. |
| `PreviousReleaseDataTest` | as strict | It required a loss error for a deleted shuffle, against P32. It now requires an exact class and a message. The 5 s timeout applies only to the read that must time out. |
| `DiskFaultRepairTest.aDecommissionDoesNotFinish...` | stricter | The heartbeat must show the one pending byte. |
| `RolledBackLogTest.unknownIdsExpireLikeLeases` (replaced) | stricter | It required forgetting ids whose data a recovery must keep. The expiry is still checked beyond 1,000 ranges. |
| `LongLivedApplicationIT`, expiry without coordinators | stricter | It waits for empty servers instead of only 3 s, and requires one fallback. |
| `FallbackOrderIT.aggregatesInTheOrderOfTheMaps` | stricter | It has two reducers, and is no longer expected to fail. |
| `LineageRollbackIT`, hash tables | stricter | It also has sets, and checks the contents. The Kryo case with integer keys is still expected to fail. |
| Former expected failures in `ServerIdentityTest`, `ApplicationsTest` and `PushAdmissionTest` | as strict or stricter | All five keep their assertions. `diskCopyFromBeforeAnUnregisteredProcess...` waits 3 s longer before its stop, and also checks that the block was stored and counted. |
| `ScriptedServer`, `PreviousVersionReadTest` | as strict | Servers report their map's age, as real ones do. `LossProofTest` covers a map without one. |
| `ByteOriginsTest`, `CoordinatorGroupIT`, `HelmChartIT`, `MaintenanceIT`, `TlsTest`, `UpgradeIT`, `LossProofTest` | stricter | Added assertions or parameters. |
| `ClientLeaseTest`, `MaintenanceLocksTest`, `SpareSearchTest`, `FakeCoordinator`, `Certificates`, `SimulatedNetwork`, `SimulatedLoad`, `SimulatedUpgrade` | as strict | Extracted methods, and additions that are off by default. |

The other modified test files only gained tests or helpers. No existing file of `benchmark/` or `.ci/` changed.

## Promises that are narrower in the documents than at `5005d26`

This was the state at that check. [A later one](weaker-guarantees-0.2.1.md) has the final table.

| Promise | Change | Does the journal show that the old one was impossible? |
|---|---|---|
| B9, P26 | Without a leader, a real loss gives `DataUnavailableException`. | [Yes](loss-error-limits.md#no-leader) |
| P114 | A search's timeout does not bound the wait for available servers. | [Yes](loss-error-limits.md#the-timeout-of-a-search) |
| P27 | Two pages no longer say that a loss always precedes the first byte. | [Yes](loss-error-limits.md#a-loss-during-a-read), short of buffering the partition |
| P9 | A lease outlasts its timeout while a server is absent. | [Yes](bug-lease-behind-partition.md) |
| P35 | A start without a leader refuses writes for 1 to 5 s. | [Yes](bug-removed-server-takes-writes.md), for some wait |
| P46 | A server with only foreign directories does not exit. | [Yes](storage-contradictions.md) |
| P20 | Redirects go first only up to a quarter of the buffer. | [Yes](bug-false-redirects.md), together with equal shares |
| P135 | A referenced Dataset keeps its shuffles. | [Yes](spark-promises-0.2.1.md) |
| P129 | A rerun fails if a broadcast, subquery, checkpoint or similar result has read the changed shuffle. | Yes for the same plan, and for [a new query that embeds the shuffle again](bug-spark-new-queries-after-change.md). **No** for other new queries: three attempts failed. Top-k sorts and large PySpark functions are fixed. |
| P130 | More deterministic jobs count as changed. | [Yes](bug-spark-false-changes.md) for sums that spilled, and for dict order. **No** for equal records with other bytes: the attempts for [Kryo](bug-spark-false-changes.md) and for [Python classes](bug-spark-pickled-code.md) failed. |
| P118 | A join with an empty side reports errors that the built-in shuffle skips. | [Fixed](bug-spark-empty-join-side.md), except in two cases: after a change below that side, and (**no** proof) beside a semi or anti join without a condition or a broadcast. |
| P125 | Before a stage's last attempt, all maps run again. | [Fixed](bug-spark-last-attempt.md): that now happens only in an extra attempt, where 0.2.0 aborted. |
| P14, P15 | The disks' time comes on top of the 5 s. It was a "known miss", and the longest write rose from 5.5 to 9.7 s. | [Yes](bug-overload-tests.md) for large reads. **No** for writes, so the guarantees call it a known miss again. |
| P147, P148 | Usage can lack writes that no report brought to a leader before a fault, and repaired blocks after a partial deletion. | The [rule is now exact](bug-repair-quota.md) otherwise, and the journal shows that no rule on sizes is in these cases. 0.2.0 counted too much in them if a copy was surplus. |
| P30 | A write also gets the quota error beyond 2.7 million runs on a server. | [Some bound is needed](bug-metadata-heap.md); the server used to exit. |
| P80 | One delayed read holds back every wave until it ends. | [Yes](bug-wait-report.md), without a second copy of `disk` shuffles |
| P167 | A version that has served is left only with the coordinators' consent. | **No.** It is the [cost of a fix](bug-trial-undoes-rollback.md). |
