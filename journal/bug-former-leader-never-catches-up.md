# A former leader never caught up

**Found by** an independent tester (a model), with `coordinator/crashed-leader-never-catches-up` and `paused-leader-never-catches-up`.
A leader that returned after 5,100 entries got no entry in any later term, and one more failure stopped the control plane. A paused one also showed as ready.

**Cause.** Each term starts a segment, so after a purge the new leader's log began exactly at the first entry that the former leader lacked. Ratis 3.2.2 then
sent neither a snapshot nor, lacking the previous entry, an append. Its appender threw (RATIS-2487) and was not restarted (RATIS-2499).

**Fix.** Ratis 3.3.0 has both fixes. It also no longer counts a heartbeat's reply as replication, so `RaftRpc` no longer rewrites that reply.
Separately, a follower that is behind the leader and has not advanced for 5 s is not ready, and shows as `catching up`. That also exposes the bug under a leader of 0.2.0.

**Mixed versions.** A script ran a group through these steps with real 0.2.0 coordinators, and again with 0.1.0: each version led the other, each joined the other from a snapshot,
an old follower returned after 5,300 entries, and the new members were rolled back after a stop and after a crash. The group converged after each step.

**Test.** `IsolatedLeaderTest.formerLeaderCatchesUpAfterTheLogWasPurged`.

**Cost.** None measured. The log and snapshot formats are unchanged.
