# Ids were issued again after the log was rolled back

This describes 0.2.1. [server-ids.md](server-ids.md) has the design that replaced it, and closed what is open here.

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

**Still open.** If servers run and none of them knows a lost server id, and `recover` was not run, a new server can get it.

**No rule excludes that within the id range of 0.2.0.** Suppose that a leader gives `n` new servers their ids within `T` of its election, and that no id is ever issued twice.

1. Take a backup. Let `S(k)` be the ids that a leader may issue to `n` new servers, if it starts from that backup `k` times `T` later. It has at least `n` elements.
2. For any `j < k`, this can happen: the leader of `j` issues its ids, the new servers lose power, and the backup is restored at `k`. Every other peer was cut off from the backup until then, and returns with the state that it had.
   The leader of `k` receives exactly what it would have if that of `j` had never run. It may thus issue any id of `S(k)`, so `S(j)` and `S(k)` must be disjoint.
3. A backup of age `A` therefore needs `n * A / T` ids. This holds for any use of clocks, random numbers, names and witnesses, and for a single restore.

With the million ids that 0.2.0 accepts, 400 servers in ten minutes cover a backup of 17 days, and ids near the million make every lease 1 MB. Leases of 10 KB cover four hours.
The only way out of step 2 is to issue no id until a peer has confirmed it. But the backup may list no server, or only ones that are gone, and such a cluster could never get another.

**An attempt** put a random gap before the first id of every term, which passes the expected failure. On the fake cluster, with an election in the lost entries, ids still repeated in 5 of 20,000 restores with one new server
on each side, and in 20 of 3,000 with twenty. Each lease had 147 KB after 50 terms that added a server, and the ids ran out in the 327th. It would cost every cluster that, to make a rare fault rarer, so it was dropped.

Ids of 31 bits would cover a century, but a coordinator of 0.2.0 would refuse their servers after a rollback, and allocate a gigabyte for each lease.

**So the repetition no longer strands blocks.** The first owner used to be refused forever. If the id's other owner is running, the leader now refuses it as it does a replaced server, so it copies its blocks
to the members and exits. The same holds for a cloned host. Reads of those blocks fail until then, as they would for any server that an unnoticed rollback has lost.
`ReissuedServerIdTest` fails without this. My first version took a clone's equal map version for a lost entry, which hid later losses; a tester (a model) found that.

**Tests.** `RolledBackLogTest`, with `serverIdIsNotIssuedAgainIfTheRunningServersNeverHeardOfIt` expected to fail. `ClusterBindingTest` needs equal ids in two clusters, so it now zeroes its leaders' clock and random source.

**Cost.** Application ids have 16 digits instead of 13. A new server joins up to 10 s later just after an election. One additive heartbeat field.
