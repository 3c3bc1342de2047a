# Drivers lost the coordinators, and then their data

**Found by** independent testers (models), with `leads/replace-coordinators`, `coordinator/address-change-expires-leases`, `stale-key-on-one-coordinator` and `guards/outdated-coordinator-fails-cluster`.

**Causes.** A client learned an address only from a redirect, and a removed coordinator exited before most drivers had asked it again.
A refused credential ended a call without moving on, so every later call went to the same coordinator.

**Fix.**
- Leases and heartbeat responses name the voters, and handles and a successor application use them. The first version named the intended members; a reviewer (a model) noted that
  every server would then connect to any address that `coordinator add` was given.
- A driver whose renewal has had no answer for two intervals asks a random server. That covers one that was paused or cut off during the whole change.
- A removed coordinator redirects for three renewal intervals before it exits. That is all that can help drivers of 0.2.0, which still lose a group that they were never redirected to.
- A call moves on after a refusal, and fails with it only if most addresses refuse and none has accepted the credential.

A tester then showed that with 5,000 applications, half of the drivers were over 5 s overdue after a planned restart of the leader, at which Spark falls back. They were waiting out
their own backoff of up to 10 s. `ensureRegistered` now renews at once when a renewal is 2 s overdue, and that renewal continues after its caller's wait of 1 s. Idle drivers still spread their reconnections.

**Tests.** `CoordinatorDiscoveryTest`, `RpcTest.coordinatorClientFailsOnlyIfMostCoordinatorsRefuseItsCredential`, `CoordinatorGroupIT.removedCoordinatorNamesTheLeaderBeforeItExits`
and `ApplicationIdentityTest.leaseNamesNoCoordinatorThatHasNotJoined`.

**Cost.** Three additive fields. A removed coordinator exits 3 to 30 s later. With a wrong credential and half of the addresses down, a call fails at its timeout instead of at once.
