# PySpark's `take` mixed two contents under another call site

**Found by** an independent tester (a model). Inside `foreachBatch`, or after the actions of two threads had overlapped, a loss between the jobs of `rdd.take` gave 408 rows with 327 distinct ids of 400, without an error (P129).

**Cause.** Each job of that `take` has a new RDD. The plugin grouped them by their parent only if their call site was `runJob at`. PySpark sets none for them, so an inherited or stale one hid the group.

**Fix.** The plugin also recognizes the name of the function of `take` in the job's pickle. If the pickle cannot be searched, it groups the jobs by their parent and keeps the stricter check of iterators.

**Elsewhere.** Only [`takeSample`](bug-spark-take-sample.md) still depends on a call site alone, because its jobs have no function of their own.

**Test.** `PySparkIT.failsTakeOfTwoContentsUnderAnotherCallSite`, which also requires a right rerun.

**Cost.** One more search of the function for each PySpark job on a part of an RDD, not measured.
