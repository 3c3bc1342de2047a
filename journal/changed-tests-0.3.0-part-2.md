# Review of the changed tests of 0.3.0, part 2

A model that wrote none of these changes reviewed them against `a3c1526`, by reading. It ran no test and repeated no mutation.

## The simulation's copy check

`d15002a3` was weaker than the original, and `e3c91267` removes all of it. **The result is acceptable, but slightly weaker than the original in two ways:**

- A copy in the recorded index counts without a fetch. If it was already unreadable, and the server then drops it and raises its repair epoch, a missed repair passes.
  [The entry](changed-copy-check.md) names this gap. It needs an active bad sector on that server. Fetching the recorded blocks would close it.
- `checkWhen` returns without a check or a failure if `takeSnapshots` returns false until the deadline. It already did so for a status that never settled, so this is one more way to skip a check.
  `waitUntilRepaired` treats the same result as a problem and polls again.

No failed check is repeated, a later listing overrides the record, and the rules for domains and racks are unchanged. Without an active bad sector, the check is the original one.

## Storage

| Test | Verdict | Reason |
|---|---|---|
| `aCorruptBlockThatNoReadHasMetIsNoCopy`, from `SafeCopyTest` to `ScrubTest` | Stricter assertions, **longer wait** | It flips the same bit and requires the same count, with no read before. It adds the readable blocks and exactly one loss report, and is no longer an expected failure. It waits up to 60 s instead of 100 ticks, with `scrubDelay` at 20 ms, so it bounds no detection time. A corrupt copy still counts until the scrubber reaches it, as the README says. |
| `UpgradeIT.pausesAtVersionThatPassesItsCheckAndCannotStart` | As strict | The jar is deleted after a held server's exit. The assertions are unchanged. The journal leaves the case with a successor to `HandoverIT`, which was not read. |
| `AppendTest` | As strict | The comparison of the dirty bytes moved behind the read that waits for indexing, still under the fault. The single-copy case keeps both outcomes through `RepairTable.Pass`, and adds the peers. |
| `StoreFixture` | As strict | A closed store's file access is released, and its last operation awaited, before the next store opens. A process's end allows no later operation either. The checks of memory remain, and `scrubDelay` of 1 h keeps the scrubber out of the other tests. |
| `DiskSnapshotTest` | Unchanged | It has no difference from `a3c1526`. Only its fixture changed. |

## Client, coordinator and transport

Neither earlier review of 0.3.0 names these tests.

| Test | Verdict | Reason |
|---|---|---|
| `PreviousVersionReadTest`, two cases of `AttemptOrderTest` | Deleted with the feature | They ran against servers of 0.1.0, which are no longer supported. The cases for current servers remain. |
| `GrantTest` | As strict | Same bounds, with a grant of 0. Servers of 0.2.1 always send a grant with `filling`. |
| `LossProofTest` | As strict | A map with an age of -1, which real servers send, replaces one without an age. The limits are the same, and two tests are new. |
| `DiskPacerTest.waitsForACacheHandoffUpTo20Seconds` | **Deleted with the behavior, without a replacement** | A wave no longer waits for standby loads ([measurements](wave-scheduling.md)). The wait protected cache hits, not data. |
| `HostResolverTest` | As strict, for a **reversed requirement** | A known host whose lookup fails used to get an error, and now keeps its last address ([reason](bug-slow-name-lookups.md)). The test requires that address, and the error for an unknown host. The case without a descriptor keeps its lookup count. |

## The methods of applications in `SecurityIT` (`ab0f08fc`)

**An application should be allowed both.**

- `subscribe_to_silent_servers` returns the notice that `get_phase` already returns, and subscribes only the caller's connection. The notice has no application's data.
- `record_holders` names the other holders of the caller's blocks, as a push already does. It accepts at most 256 holders, changes only stored groups, and drops a holder that is no member.
  A false holder can suppress the repair of the caller's own blocks, or start checks of them.

**`record_holders` is refused for another application's id.** `PushService.recordHolders` calls `ApplicationTable.authorize` before any change, and builds the group's key from the same id.
`refusesEveryMethodOnAnotherApplicationsData` finds each method with an `application_id` field by reflection, so it requires `PERMISSION_DENIED` for this one too.
