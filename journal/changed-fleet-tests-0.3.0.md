# Tests that the fleet-size redesigns replaced

This covers [shared connections](shared-connections.md), the [repair table](repair-table.md), [peer records](repair-peers.md), the [quota](quota-by-committed-bytes.md) and [subsets](server-subsets.md).
The review was by a model that wrote none of those changes. Verdicts come from reading, except where a row names a mutation.

## Removed or altered checks

| Test | Verdict | Reason |
|---|---|---|
| `RepairQueueTest`, 10 of 14 cases | as strict | `RepairTableTest` and `RepairPolicyTest` have them. A holder that is not leading no longer marks its own group: its peer rejects it, which `PeerRecordTest` checks for a shared rack. |
| Its three cases on hidden misplaced appends | as strict | `LastCopyTest` has them, although the entry does not name it. It fails for a mutation of either rule; eight other test classes of repair and decommission did not. |
| Its `leavingServerCopiesWhatWasAppendedDuringAPass` | was weaker; as strict now | A mutation that left a leaving server's appends unmarked passed the repair and decommission tests. `LastCopyTest.leavingServerCountsAnAppendThatFollowsItsScan` fails for it. |
| Two cases of `FullHeapRepairTest` | stricter | They required the bug. The remaining case requires all 30 groups and a finished repair. |
| `FullHeapIT` | stricter | Its groups needed no pass before. |
| `SyncedGroupsTest`, two cases of `RepairTest`, one of `EarlierClientTest` | not needed | They cover peers that cannot confirm a flush, and pushes without a hash. Both predate 0.2.1. |
| `CreditTest.reportsAFillingBufferBeforeItIsFull` | as strict | It has the same load, and checks both sides of the threshold. |
| `ByteOriginsTest`, and the cases of `ApplicationsTest` on the origin of bytes | not needed | The inference is gone. |
| Three cases of `ApplicationsTest` on deletions while a server is stopped or silent | weaker, as is the behaviour | That server's deleted bytes now count until it returns or is dead, and only the slack of the hard limit covers them. By calculation it suffices under a configured quota without surplus copies, and under the default while at most half of the bytes are on such servers. `RepairQuotaTest` stops one server of four. |
| `RepairQuotaTest` | unchanged, but proves less | Its driver reports the figure that it asserts. It still shows that the servers' totals stay within twice that. A driver of 0.2.1 is tested only with fake servers. |
| `CutOffServerTest`, `RequestTest` | as strict | They give the same order in the field that servers now read. |
| `FailureDetectorTest`, `ClientCloseTest`, `HedgePolicyTest`, `GroupPlannerTest`, `GroupPlansTest` | as strict | Only constructors and names changed, and cases were added. |
