# An application without data blocked all maintenance

**Found by** an independent tester (a model), with `guards/wait-report-blocks-maintenance`. An application that stored nothing reported a delayed read every second, and no lock was admitted.

**Cause.** The leader believed every client's report.

**Fix.** A report counts only while the servers report stored bytes of its application. The application's own `disk` flag cannot decide, because each shuffle has its own durability.

**What remains.** An application that stores data can still hold back locks and waves. Its reports equal those of a slow reader that has waited for one restart, and that read fails if it
meets another. A time limit would therefore fail a job in a planned upgrade, which is worse. The waiting reason names the application, and `faro app evict` ends it.

**Test.** `ApplicationIdentityTest.waitReportOfAnApplicationWithoutDataDelaysNoLock`. What remains is `waitReportsOfAnApplicationWithDataDoNotDelayLocksForever`, which is expected to fail. `UpgradeTest`'s delayed read now has a stored byte.

**Cost.** None.
