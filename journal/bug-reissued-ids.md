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

**Still open, and why.** If servers run and none of them knows a lost server id, and `recover` was not run, a new server can get it. Two leaders that start from one log
and hear the same servers differ only in their clocks and random numbers, and no rule on those excludes a repetition among the million ids that 0.2.0 accepts:

- *Witnesses.* A majority of the servers could confirm each id before it is issued. But the backup may list no server, or the lost entries may have removed all that it lists. The rule would also forbid adding servers while most are down.
- *The clock.* A leader that can issue one id within a minute of its election must own one id for every minute, used or not. The million then lasts under two years, and 400 ids in ten minutes use it up in 17 days.
- *Random gaps* only make a repetition unlikely. One in every term that adds a server would grow each lease by 3 KB, because clients of 0.2.0 index an array by id, and would exhaust the ids after about 330 such terms.

Ids of 31 bits could follow the clock, but a coordinator of 0.2.0 would refuse their servers after a rollback, and allocate a gigabyte for each lease.

**So the repetition no longer strands blocks.** The first owner used to be refused forever. If the id's other owner is running, the leader now refuses it as it does a replaced server, so it copies its blocks
to the members and exits. The same holds for a cloned host. Reads of those blocks fail until then, as they would for any server that an unnoticed rollback has lost.
`ReissuedServerIdTest` fails without this. My first version took a clone's equal map version for a lost entry, which hid later losses; a tester (a model) found that.

**Tests.** `RolledBackLogTest`, with `serverIdIsNotIssuedAgainIfTheRunningServersNeverHeardOfIt` expected to fail. `ClusterBindingTest` needs equal ids in two clusters, so it now zeroes its leaders' clock and random source.

**Cost.** Application ids have 16 digits instead of 13. A new server joins up to 10 s later just after an election. One additive heartbeat field.
