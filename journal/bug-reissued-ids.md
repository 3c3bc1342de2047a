# Ids were issued again after the log was rolled back

**Found by** an independent tester (a model), with `coordinator/corrupt-entry-length`, `old-disk-of-single-coordinator`, `old-disk-after-refusing-partition` and
`second-recovery-reissues-server-id`. Two applications had one id, so one read and deleted the other's data. A server lost its id to a later one.

**Cause.** Both ids were counters in the log. They skipped ahead only after `recover` or after a peer had revealed the loss, and a registration could come first.

**Application ids.** No leader continues its predecessor's sequence. Its first id is the clock, at 2^20 ids a second, or a random offset from the counter if the clock is behind it.
The skipped range is recorded as unknown, so a lost application in it is adopted and not deleted. At first the ranges expired after `lease-timeout`, which narrowed the promise
that a recovery keeps a lost application. Now the newest 1,000 stay (`lostApplicationIsAdoptedLongAfterTheRecovery`), which adds at most about 20 KB to each registration's log entry.

**Server ids** cannot do the same. Every lease carries an array indexed by them, and coordinators of 0.2.0 refuse ids above 1,000,000. A million ids cannot follow a clock for years and also
admit 400 servers in a second, and random ones would repeat in 15% of the cases in which 400 were lost and 400 added. So the evidence comes from the servers:
heartbeats carry the highest id in the sender's map, and a new leader issues none for 3 s, or for up to 10 s while a known server has not reconnected. The first leader of a cluster does not wait.
A leader that hears no server leaves a gap, as `recover` does. That gap now varies between 1,024 and 5,116, so that two of them rarely end at the same id.

**Still open.** If servers run and none of them knows a lost server id, and `recover` was not run, a new server can get it. A gap in every term would grow each lease without bound. The first owner of the id is then refused with an error, and its blocks are
out of reach. Waiting without a bound would not close this, because the servers in an old log need not be those that know the id.
Giving the first owner a new id would, but it has to rewrite the identity of every disk atomically. That was not tried.

**Tests.** `RolledBackLogTest`, with `serverIdIsNotIssuedAgainIfTheRunningServersNeverHeardOfIt` expected to fail. `ClusterBindingTest` needs equal ids in two clusters, so it now zeroes its leaders' clock and random source.

**Cost.** Application ids have 16 digits instead of 13. A new server joins up to 10 s later just after an election. One additive heartbeat field.
