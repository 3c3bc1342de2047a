# An application without data blocked all maintenance

**Found by** an independent tester (a model), with `guards/wait-report-blocks-maintenance`. An application that stored nothing reported a delayed read every second, and no lock was admitted.

**Cause.** The leader believed every client's report.

**Fix.** A report counts only while the servers report stored bytes of its application. The application's own `disk` flag cannot decide, because each shuffle has its own durability.

**What remained.** A wave whose servers all have a ready successor interrupts no read, so it does not wait (`SuccessorOrdersTest`). An application that stores data could still hold back locks and other waves. Its reports equal those of a slow reader that has waited for one restart, and that read fails if it
meets another. A read may stay open for any time, so when a time limit ends, the only holder of its blocks restarts under it. Each of these designs breaks a promise of the brief:

| Design | Result for a slow reader |
|---|---|
| Ignore the reports after a limit | Its job fails in a planned upgrade. |
| Also give the read a new `read.timeout` | It is delayed by more than 120 s in all, and a client of 0.2.0 still fails. |
| Hold only the servers that store the application's data | None, but one byte on each server defeats it. |

**The servers cannot tell the two apart.** They could confirm that the application stores `disk` blocks, that a holder has restarted, and that fetches arrive. But any application can make all of that true
with one small shuffle, by opening a read before a wave and never finishing it. Its report is then correct, and the read would really fail in the next wave. Nor can they demand progress:
a reader makes no request while its task computes, and the brief sets no limit on that.

## A second copy under the lock

Only a second copy of the application's `disk` shuffles avoids that. We first rejected it as a new kind of repair that follows all later writes. That was wrong: a locked server takes no writes,
and its exit already waits for its under-replicated bytes. So the copy is one pass of a decommission, over the groups of a few applications, to another domain.

- Restarts wait for delayed reads for 20 minutes, counted over all applications, which could otherwise alternate. A minute without such a read, or a new leader, restarts that time.
- After that, a lock is admitted, and records the applications that have a delayed read. Its servers flush, copy those applications' `disk` blocks, and only then count as drained.
- The read continues from the copy, so a false report costs one copy of the reporter's own data, and an honest reader loses nothing.

**Limits.** Restarts still wait without a bound before `finalize` to 0.3.0, because nodes of 0.2.1 ignore the order, and if no other domain takes writes. The copy runs at the repair rate.
If it takes longer than `--restart-timeout`, an upgrade pauses, and `resume` copies the rest. `faro app evict` ends all of these waits.

**Tests.** `ApplicationIdentityTest.waitReportOfAnApplicationWithoutDataDelaysNoLock`, and `waitReportsOfAnApplicationWithDataDoNotDelayLocksForever`, which was expected to fail. `DelayedReadsTest` covers the leader's rules.
In the simulation's `DelayedReadTest`, a read that has waited for 100 s ends while its only holder is down again; without the copy it fails.

**Cost.** The copies stay until their shuffle is deleted.
