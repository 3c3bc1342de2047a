# Repair put an application over its quota, and a server's return let one escape it

**Found by** independent testers (models), with `history/quota-after-repair`, `coordinator/repair-exceeds-quota`, `guards/failed-disk-exceeds-quota` and `returned-server-escapes-quota`.

**Cause.** The leader guessed which bytes were surplus: all that a dead server had when it returned. Those need not have been copied, and copies for a new rack or a failed disk were missed.

**What failed.** My first fix marked repair's pushes, and kept one sum of lost bytes for each application, up to which copies counted. That sum did not say which shuffle had lost them, and the next leader did not have it.
Testers (models) found six errors in it, and each patch lowered the usage when in doubt, until it fell to 0.25 of the written bytes in a tester's run. I had rejected sizes for each shuffle for their memory.
Not counting copies at all is simpler still, but a fleet that is replaced by decommissioning would then report no usage.

**Fix.** One rule, in `ShuffleAccounts`: a shuffle counts with the lesser of what servers store and what clients wrote. The written bytes grow with the reported pushes, and only a deletion lowers them.
Until a shuffle loses or gains a copy they equal the stored bytes, which any leader can learn. From then on they are in the application's record in the log.
Servers of 0.2.0 report neither sizes for each shuffle nor copies, so their applications also keep the old guess.

**Measured.** In `random-quota-elections.py` and `random-quota.py`, three runs of four minutes with random faults, deletions and elections, the usage equalled the written bytes to two decimals in all 75 checks.
`usageEqualsTheWrittenBytesThroughFaultsDeletionsAndElections` failed for all four of its seeds before, once with a usage that was too high. It now passed for 150.

A tester (a model) also found that a report could list a copy before its mark, so that 2 MB counted as written. A lock now keeps appends out of the listing (`listingDuringAnAppendHasItsOrigin`).
Another found two errors in this rule. A crashed server's deleted shuffles counted until it was dead; any silent server is now treated like a stopped one (`deletedShufflesOfASilentServerDoNotCountUntilItIsDead`).
And a server's blocks were added to the written bytes again after a rollback and a second upgrade (`rollbackAndSecondUpgradeOfAServerMakeNoSurplusCount`). Both tests failed before.

**No rule on sizes is exact.** Let three running servers store `x` bytes each, of which the third's are copies. Either clients wrote `x` bytes twice and the third copy is surplus, or they wrote more, and the third server
has replaced a lost holder of some. If that holder's last report did not reach the log, a new leader sees the same sizes for `2x` and for `3x` written bytes. Likewise, a lost server cannot say how much of its share
a deletion of some attempts has covered. The leader takes the lower figure, so that no job fails. Only a comparison of the holders' block indexes would tell, after each such event and for every group.
[The manual](../docs/operations.md#quota-and-full-disks) lists the cases. One is too high: after a restart, unreported copies look like the last writes before it, which every upgrade has.

**An attempt to make that case too low** counted no bytes that a server first reports after a restart. It took one line and passed the expected failure. But on 200 simulated servers, a planned restart
without any fault then lost the last shuffle's bytes: half of the usage. Every shuffle that is written during an upgrade would also count as repaired, and put its size in the log.
And a new leader has no earlier report to compare, so the case would remain with a failover. The line was dropped, and `writesThatAServerDidNotReportBeforeItsRestartCount` fails with it.
An exact figure needs the servers to save which bytes are copies, which was not built.

**Tests.** `RepairQuotaTest`, `ByteOriginsTest` and `ApplicationsTest`, in which `copyOfARemovedServersBlocksCountsUnderANewLeader` was an expected failure.
Its reports now have sizes for each shuffle, with the same expected figures. `copyOfAServerThatFailsTogetherWithTheLeaderCounts` and `surplusCopyDoesNotCountIfItsServerRestartsBeforeReportingIt` are expected to fail.

**Cost.** Five additive fields. The leader keeps about 45 bytes for each pair of shuffle and server, for up to 10,000 shuffles of an application.
After a loss, it rewrites the record of each affected application, at most once in a report interval. Each push takes a shared lock.
On a busy machine, `control-plane --duration 80s` gave a registration p99 of 0.22, 0.38 and 0.81 s with this rule and 0.06, 0.10 and 0.47 s without it, against a target of 0.05 s; 0.2.0 had 0.013 s in one run.
The coordinators took 0.87 to 1.08 cores against 0.95 to 1.01. [Later runs](cost-0.2.1.md#control-plane) confirmed a longer tail than that of 0.2.0. Reusing unchanged reports' objects showed no gain (0.32 and 0.58 s).
