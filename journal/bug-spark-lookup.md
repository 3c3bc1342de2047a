# A `lookup` hid the change from an iterator or `take`

**Found.** An independent tester, a model, on real processes of `9e0135d`: in one thread, after a loss in a nondeterministic shuffle, `toLocalIterator` returned 391 rows with 350 distinct ids of 400, without an error (P129). PySpark's `take` did the same after one finished `lookup`.

**Cause.** A `lookup` is a job on one partition, which looked like the next job of a waiting iterator, or like the first of a `tail`. It moved or ended the sequence against which the real next job should have been compared.

**Fix.** A `lookup` belongs to no other sequence. `collectPartitions` and a program's own `runJob` had the same effect, so a job now continues only a sequence whose function is from the same class, and in PySpark also from `take` or not.

The first pattern also matched a program's own `IndexedRDD.lookup`, whose `take` then went unchecked. Another tester, a model, found that.

**Test.** `LineageRollbackIT.failsIteratorAlthoughOtherJobsHaveReadItsNextPartitions` and `PySparkIT.failsTakeOfTwoContentsAfterALookup`. Both fail without the fix.

**Cost.** One more search of a PySpark function, for jobs that omit partitions.
