# Leases expired while no renewal could succeed

**Found by** an independent tester (a model), with `coordinator/leader-disk-hang-expires-lease` and `long-dead-timeout-expires-leases`. A running driver's data was deleted.

**Cause.** Lease time ran unless most servers had been silent for half of `dead-timeout`. That ignored a log that did not commit, a `dead-timeout` above the lease, and a cluster of one server.

**Fix.** Leases have their own clock. It counts an interval only afterwards, once half of the active servers have been heard at its end and a commit has followed. A step of over 3 s is an outage,
and is not counted at all. A lower silence threshold would not do: a lease that is nearly due would expire before the silence is noticed.

An outage now pauses a lease, where it used to restart it. A live driver renews at least four times in a lease, so it has three quarters left.

**Test.** `LeaseExpiryTest` of the coordinator module.

**Cost.** A lease expires about a second later, and none expires while no server runs.
