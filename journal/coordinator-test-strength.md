# Do the tests of the coordinator fixes fail without them?

Several were written with or after their fix. So each fix below was taken out of a copy of the code, in three batches, and its tests were run.

| Taken out | Failed |
|---|---|
| Ratis 3.3.0 (back to 3.2.2) | `IsolatedLeaderTest.formerLeaderCatchesUpAfterTheLogWasPurged` |
| The syncs of a vote | Both of `DurableVoteTest` |
| The rule for a torn tail, the repairs of gaps and snapshots, the tolerance of an unreadable configuration, the directory's mode, the watch of the flush index and of the oldest request | Nine of `DamagedStorageTest` |
| Application ids from the clock, the servers' highest id, the gap without servers, bounded adoption, the end of a dropped lock's maintenance | Their cases in `RolledBackLogTest` |
| The lease clock | Four of the coordinator's `LeaseExpiryTest` |
| Members from leases and from servers, the early lease check | All three of `CoordinatorDiscoveryTest` |
| Moving on after a refused credential | `RpcTest.coordinatorClientFailsOnlyIfMostCoordinatorsRefuseItsCredential` |
| The check of engine ids, the request digest, naming only voters, ignoring wait reports without data | Their cases in `ApplicationIdentityTest` |
| The mark on copies, the exemption of stopped and returning servers | `RepairQuotaTest` and two of `ApplicationsTest` |
| The identity's owner | `GroupBootstrapTest.recoveryByRootKeepsTheOwnerOfTheIdentity` |
| Polling the requesters, the delay before a removed coordinator exits | Their cases in `CoordinatorGroupIT` |

Two fixes had no test that could fail: that a stuck follower is not ready, and that `RaftNode` acts on `CutOffDetector`. `CoordinatorGroupIT` now has
`followerThatDoesNotAdvanceIsNotReady` and `leadershipMovesToTheOnlyCoordinatorThatAServerReaches`, and both failed without their fix.

The syncs around a snapshot's installation still have no test, because none cuts the power between them.
