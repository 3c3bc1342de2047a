# Repair put an application over its quota, and a server's return let one escape it

**Found by** independent testers (models), with `history/quota-after-repair`, `coordinator/repair-exceeds-quota`, `guards/failed-disk-exceeds-quota` and `returned-server-escapes-quota`.

**Cause.** The leader guessed which bytes were surplus: all that a dead server had when it returned. Those need not have been copied, and copies for a new rack or a failed disk were missed.

**Fix.** A repair marks its pushes, and each server reports how many of its bytes came from one. An application's usage is the lesser of what live servers store and what its clients wrote.
What a dead, removed or crashed server had still counts as written, so a copy that replaces it counts, and an additional one does not.

Not counting repaired bytes at all was simpler, but a fleet that is replaced by decommissioning would then report no usage. My first version took every decrease without a restart for a deletion, and an existing test
showed that it then missed replaced blocks. A decrease is now a loss unless the server has applied a deletion.

**Limits.** The mark is not on disk. The leader carries it over a server's restart, but a new leader counts the copies from before it.
Servers of 0.2.0 neither set nor report it. I first let a returned server's surplus count with them, and changed the existing test's workload to match. A reviewer (a model) showed that this
weakened the promise, so an application that such a server has reported keeps the old guess, with its escape.

**Later finds** of a tester (a model). A returning server's first report counted shuffles that had been deleted in its absence; it is now left out if it needs a deletion.
Two more had one cause: the bytes that copies may replace only ever grew, so later surplus copies counted in their place. They now fall in three ways:

- A server's written bytes grow by more than clients have pushed, so a disk has returned. That needs a third field: the sizes alone look like new writes.
- A server deletes copies.
- A repair has finished and the driver has deleted something. What no copy has replaced by then is forgotten, because its server will never report the deletion.

The leader does not know which shuffle a copy belongs to, so every doubt lowers the usage, by at most the bytes that were lost. Sizes for each shuffle would be exact, but the leader
would have to keep one for each pair of shuffle and server.

Another tester (a model) found the opposite: deleted copies kept exempting later writes, after a restart or when the shuffle id was written again. What clients have pushed to the running process now always counts
(`copiesFromBeforeARestartExemptNoLaterWrites`, `ByteOriginsTest`). My first version missed new attempts that were written before the old ones were deleted, which the tester's script showed.

Two more testers (models) found that a dead server's return restored bytes that a deletion had taken back, because a subtraction was clamped at 0 before the loss was added,
and that a new leader counted every copy although no server was absent. It now counts them only if one is
(`deletedBlocksThatADeadServerHasLostMakeNoCopyCount`, `newLeaderCountsNoCopyIfNoServerIsAbsent`; both failed before).

**What remains** is that doubt. In a tester's four minutes of random faults and deletions, no usage was too high, and the lowest was 75% of the written bytes, so an application can pass its quota by
what repair has copied. `copyOfARemovedServersBlocksCountsUnderANewLeader` is expected to fail.

**Tests.** `RepairQuotaTest` and `ApplicationsTest`, in which `diskThatReturnsAfterItsRepairDoesNotCountTwice` and `bytesOfARemovedServerMakeNoLaterCopyCount` were expected failures. Its `crashAndReturnOfAServerChangeNeitherQuotaNorUsage` runs with servers of both kinds.

**Cost.** Three additive fields, and about 40 more bytes in the leader for each pair of application and server.
