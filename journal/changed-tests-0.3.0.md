# Review of the tests that 0.3.0 replaced

## Server ids, feature level and maintenance

A model that wrote none of these changes compared the tests before and after `31efa6e9`, `b2de7c7e`, `93d5cf6b` and `4f20f550`.
Three checks had become weaker, and are restored. The other replacements are accepted.

| Test | Verdict |
|---|---|
| `SuccessionWithoutMapTest`, now `ServerReplacementTest` | **Restored.** A refusal no longer had to name the successor's address. It must again, and the holder must be unchanged. Otherwise stricter: the recovery from an earlier backup now passes. |
| `ServerRemovalTest.successorWithoutASavedMapMovesToTheAddressOfTheReplacedHost` | **Restored** as `successorOfVersion021MovesWithoutASavedMapAfterAPlannedStop`. The replacement covers only a successor with its own id, which left the rule for a shared id without a test. |
| `GoldenFilesTest.refusesANewerFormatAndLeavesItUnchanged` | **Restored.** It had moved from the next format to format 99. It uses the next one again. |
| `SuccessionWithoutMapTest.successorThatCrashedBeforeItSavedAMapMovesToANewAddress` | Accepted with a change of behaviour: if a leader of 0.2.1 made the replacement, that successor now copies its blocks away and exits. [server-ids.md](server-ids.md) says so. |
| `ServerRemovalTest.serverWhoseNewIdTheLogHasLost...` | Stricter: it needs no manual removal. |
| `RolledBackLogTest`, `ReissuedServerIdTest` | As strict. Ids have no order, 0 is excluded, and the collision is forced. |
| Assertions on fixed ids, and on loads by id | As strict. `ClusterBindingTest` and `MembershipChangeTest` keep their triggers through preset ids. |
| `UnlistedServersTest`, `EarlierClientTest`, `EarlierLeaderTest` | Accepted. The deleted cases need a refused release. `ServerIdentityTest` has the wait for a removed server and the loss after its stop for current clients. |
| `MembershipTest.newLeaderPublishesTheRacksThatVersion010Recorded` | Accepted. Servers of 0.1.0 are refused, and every registration publishes the racks. |
| `EmptyDirectoriesTest.refusesAnUnmountedDiskWhoseMountNoEarlierVersionRecorded` | Accepted. It was an expected failure, and a start of 0.2.1 records the mount. |
| `UpgradeTest.onlyFinalizeRaisesTheDiskFormatAndItEndsRollback`, which no entry listed | Stricter as `FeatureLevelTest.onlyFinalizeRaisesTheLevelAndItEndsRollback`, which also checks every server's map. |
| `MaintenanceLocksTest`, three cases | As strict or stricter. The renewal in `expiredLockStartsRepair` is still checked by its effect. |
| `MaintenanceIT` | Stricter for a dead server. The shorter text "has lost" fits the errors of both the leader and the command, and two controls still require success. |

The same model changed the set-up of `IsolatedLeaderTest` ([bug-joining-voter.md](bug-joining-voter.md)). That change has had no independent review.
