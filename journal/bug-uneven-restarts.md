# Two uneven restarts failed a `disk` read

**Found.** An independent tester, a model, on real processes of `5005d26`: waves of 10 s and 32 s failed reads whose `read.timeout` was 40 s.

**Cause.** Admission predicted a restart's duration from the previous one. A new leader also admitted a lock before any report of a delayed read could have reached it.

**Fix.** The prediction is removed: no lock is admitted while a read that has already waited is open. A new leader waits for one round of reports after the last server has reconnected.
At first it counted from its election, and only if an application had registered with `disk` durability. But each shuffle has its own durability, and a recovered application has none
(`ApplicationIdentityTest.newLeaderWaitsForTheReportsOfALateServerAndOfEveryKindOfApplication`).

**Test.** `UpgradeTest.waveWaitsForAnOpenReadThatCannotWaitOutAnotherRestart`, whose last step used to expect the prediction and is now stricter, and `newLeaderAdmitsNoLockBeforeItCanKnowOfDelayedReads`.

**Cost.** One long read holds an upgrade until it ends, and pauses it after an hour. The status names its application.
