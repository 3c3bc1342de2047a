# A decommission did not notice the loss of its target

**Found by** an independent tester (a model). A server copied `disk` groups to a peer, which was then erased or removed. `decommission --wait` and `remove` succeeded, and 9 of 12 reads got `DataLossException`.

**Cause.** A change of the cluster map was applied only to `replicated` groups, because `disk` groups are never repaired. The leaving server reported the new map with nothing pending, which the leader took for the finished recheck.

**Fix.** While a server is leaving, a loss or move among a group's watched servers makes it check that group, whatever its durability. That also covers the copy of a removed server and of a failed flush.

Another tester (a model) paused the server during the loss and removed it as dead. It exited at once, by its outdated map. It now first gets the leader's map, and checks again unless its removal is the only change.

**Tests.** `DecommissionTest.copiesADiskGroupAgainAfterTheLossOfItsTarget` and `ServerIdentityTest.decommissionedServerRechecks...`.

**Cost.** One more listing of those groups after each failure or join during a decommission.
