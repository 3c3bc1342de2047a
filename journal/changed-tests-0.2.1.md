# Tests that changed in 0.2.1, from `5005d26` to `cfe88c2`

Checked by a model that wrote none of the changes. Verdicts come from reading, except where a row says that I ran something.

Ids such as A9 and P28 are those of the testers' lists of bugs and promises.

## Removed or altered checks

| Test | Verdict | Reason |
|---|---|---|
| `ApplicationsTest.crashAndReturnOfAServerChangeNeitherQuotaNorUsage` | was weaker; stricter since `cfe88c2` | The old workload was valid for servers of 0.2.0. I ran it on `21e938f`, and it failed (usage 2,250, expected 1,800). The system was then fixed, and both workloads run. |
| `LongLivedApplicationIT.deletesFinishedQueriesAndRecomputesThem` (replaced by two tests) | as strict | It required the deletion of referenced Datasets, which is A1. The same 12 queries must still cause no fallback. I removed `System.gc()`, and the replacement failed on Spark 3.5 and 4. |
| `LongLivedApplicationIT.registersAgainAfterItsLeaseHasExpired` | as strict | The pause moved into a method. |
| `recomputation.py`, deterministic job | weaker in coverage | The old job was wrong: its lists and sums came from randomly ordered input. But no test now shows that PySpark lists and floating-point sums over fixed input survive a loss (P130). |
| `recomputation.py`, nondeterministic job | stricter | The rows now differ only in bytes and floats, and the row counts are fixed. |
| `PickleHasherTest` | stricter | List order, floats and other formats must now change the hash. It still requires that dict order is ignored. |
| `ContentDigestTest` | stricter | The same two properties, with 31 values instead of 8, and four more tests. |
| `RecomputationIT`, `Gate` | as strict | Helpers moved unchanged. |
| `ClientReadTest.reportsLossWhileWavesKeepOneServerDown` (now `reportsLossBetweenTwoWaves`) | as strict | The old test required a loss error from a stale answer, which is A9 and contradicts P28. The 2 s limit stays, and `LossProofTest` covers the old order of events. |
| `DiskFailureTest.reportsSegmentsThatDisappear` | as strict | Erasing `identity` equals an unmounted disk, so a complete answer was A9. The last assertion moved to `verificationFailsForAnErasedDisk`. |
| `DiskFailureTest.listingIsIncompleteUntilAMissingDiskIsDrained` (now `...IsDiscarded`) | stricter | It keeps both assertions, and also requires that a plain drain is refused (L5). |
| `FormatFuzzTest` | as strict | New fields and the streaming checkpoint; the same mutations and assertions. |
| `IdentityTest`, `StoreFixture`, `FaultyFileAccess` | as strict | A helper moved, and faults were added. The existing defaults are unchanged. |
| `RepairQueueTest.rechecksOnlyGroupsThatGrewWhileAPrimaryCandidateIsDead` (removed) | stricter | It tested the 20 s timer behind L12. `ServerIdentityTest.copyOnADead*` and `RepairTest.writeWithoutAFailureHash...` check the copies themselves. |
| `RepairTest.reportsASingleCopyWrite...` | as strict | It waits for the new registration, so it no longer reads the previous process's heartbeat. |
| `MemoryBudgetTest.aStreamOfSmallRequestsDoesNotStarveALargeOne` | stricter | The bound of 834 is now also a lower bound. |
| `MembershipTest.repairEpochRisesAfterCrashLostBlocksAndEmptyDisks` | as strict | The old setup took a live server's name, which is L4. A death does not raise the epoch, so the registration must still do so. |
| `UpgradeTest.waveWaitsForAnOpenReadThatCannotWaitOutAnotherRestart` | stricter | The wave now also waits for a read with 115 s left (F7), and must proceed when the read ends. Its report has one stored byte because of F22. |
| `FakeServer`, `FakeCoordinator`, `ScriptedServer`, `FakeGroup`, `FakeLog`, `VirtualTime`, `ClusterFixture` | as strict | The new switches default to the previous behaviour. |
| `ClusterBindingTest` | as strict | It forces equal application ids in two clusters, which the test needs. |
| `CoordinatorGroupIT`, existing tests | as strict | A call moved into a method. |
| `FileDescriptorExhaustionIT` | stricter | The log pattern names the failed write, and the joining coordinator is covered again (K31). |
| `UpgradeIT`, check of an incomplete installation | stricter | All four processes must refuse instead of three, for three jars instead of one. |
| `MonitoringIT.prometheusScrapesAnswersDashboardAndAlerts` | stricter | One more alert must fire. |
| `HelmChartIT.replacesACoordinatorOnlyWhileAllAreReady` | as strict | The unready pod is now `Running`, because a pod that cannot start is replaced first. A new test covers that. |
| `SupervisorTest`, `VersionSelectorTest`, `TlsTest`, `PropertiesFilesTest`, `PayloadAllocatorTest` | as strict | Fixture changes and added cases only. |
| `SimulationTest`, seeds 1 to 120 | as strict | There are 42 fault kinds instead of 32, so each seed draws other faults. I ran the 120 seeds with only the old kinds on `864d540`, and they pass. |
| `CopyCheck` | stricter | While a bad sector is active, it counts only readable copies. |
| `RepairMonitor`, `MembershipFaults`, `SimulatedFaults`, `SimulatedCluster`, `SimulatedServer`, `SimulatedCoordinators`, `SimulatedDisks` | as strict | Extracted methods and additions. The limits and impacts of the existing faults are unchanged. |
| `MembershipChangeTest` | stricter | Five more rows. |
| History checker | unchanged | |

The other modified test files only gained tests.

## Promises that are narrower in the documents

This was the state at that check. [A later one](weaker-guarantees-0.2.1.md) has the final table.

| Promise | Change | Judgement |
|---|---|---|
| B9, P26 | Without a leader, a real loss gives `DataUnavailableException` after 120 s. | Only a complete view proves a loss. |
| P135 | A referenced Dataset keeps its shuffles. | Deleting them gave wrong answers. |
| P125, P129, P130 | A rollback can take one more stage attempt, and more jobs fail as nondeterministic. | A false abort is better than a wrong answer. |
| P114 | The search timeout no longer bounds the wait for available servers. | Cost of A10's fix. Spark's search [is bounded again](spark-promises-0.2.1.md). |
| P35 | A server that starts without a leader takes writes after 1 s, or after 3 to 5 s if no peer has heard one. | Some wait [follows from L3's fix](bug-removed-server-takes-writes.md). |
| P49 | After a failover, repair can start after 60 s for a server that its peers still reach, or if they run an earlier version. | [Restored](bug-majority-loss-starts-no-repair.md) for servers that have failed. |
| P167 | A version that has served is left only with the coordinators' consent. | The old promise [contradicted another](upgrade-open-questions.md). |
| P97 | An added disk is lost if all of `data-dirs` is replaced. | Since restored: such a start is refused. |
