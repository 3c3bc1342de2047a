# `takeAsync` mixed two contents on Spark 4.3

**Found.** An independent tester, a model, on real processes of `9e0135d`: with a loss in a nondeterministic shuffle between its jobs, it returned 398 rows with 315 distinct ids of 400, without an error (P129).

**Cause.** Its later jobs have the call site of a thread pool. They were taken for an iterator's jobs, and never compared with the first one.

**Fix.** Its jobs are recognized by [the class of their function](bug-spark-lookup.md).

**Test.** `LineageRollbackIT.failsTakeAsyncThatHasDeliveredOtherRecords`, which fails on Spark 4 without the fix.

**Cost.** None.
