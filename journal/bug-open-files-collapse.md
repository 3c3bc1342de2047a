# A client at its limit of open files did not recover

**Found by** an independent tester (a model), with `scale/open-files-collapse`: 70 s after a pause of 64 servers for 4 s, a client under `ulimit -n 800` was still falling behind.
It is the probable cause of the failed jobs [on 400 servers](scale.md).

**Cause.** A server for which the client had no socket counted as down. Writers then tried ever more spares and saved single copies far down the candidate list, and
readers widened their search. Both needed more sockets, so the shortage sustained itself.

**Fix.** A local shortage is no evidence about a server. The link keeps its state and waits in the client's `SocketQueue`, which closes the least recently used idle connections for it.
During a shortage, a slice stops watching servers that it does not need, and no search widens past a server that waits.

Waiting alone can deadlock: each slice holds the connection of its first copy, and each read those of its located blocks. After 250 ms without a new connection,
the queue therefore closes up to a quarter of the connections of the waiting applications that have no pending call.

**What failed on the way.** The first version reclaimed connections in the same step in which it had taken the waiting link from the queue. It saw no waiting application, and a read from three
servers with two sockets never ended. A link also looked like a newly opening connection at each retry, so a search without sockets never reached its timeout.

A tester of the fix (a model) then showed that it held only for IP addresses. A host lookup needs a descriptor too, and the JVM caches its failure for 10 s, so healthy servers
counted as down and 2,000 slices got one copy. `HostResolver` now starts no lookup without a free descriptor, and keeps a host's last address during a shortage.

The same tester saw 30 applications with 14 descriptors hang and miss their renewals: each driver kept its connection to the coordinator, and competed with the queue for a new one.
During a shortage, a driver now closes that connection after each renewal, and its next one goes ahead of the waiting links.

**Tests.** `HostResolverTest`, `ClientLeaseTest.drivesMoreApplicationsThanItHasSockets`, and in `SocketLimitTest`: `waitsForSocketsInsteadOfUsingOtherServers`, `concurrentApplicationsShareTheSockets`, `recoversAtItsLimitFromAPauseOfAllServers`,
`readsFromMoreServersThanItHasSockets` and `aSearchWithoutSocketsNamesNoAttempt`.

**Not confirmed at full size.** The original case ended without a verdict in all three runs: on 4 cores of a busy machine, the client was behind before the pause.
The second tester's case, with 4 servers, 60 applications and `ulimit -n 200`, passes with no server counted as down, no redirect and no single copy.

**Cost.** With only one socket, a `replicated` write now waits, and no longer saves a single copy.
