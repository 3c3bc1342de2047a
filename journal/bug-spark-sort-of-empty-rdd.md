# PySpark's `sortByKey` did not sort an RDD that was empty before a loss

**Found by** an independent tester (a model). After a loss, a nondeterministic shuffle had rows that passed a filter, and `sortByKey` returned them unsorted and without an error (P129). `sortBy` calls it.

**Cause.** It counts its input, and returns that input itself if the count is 0. The plugin took the job for a user's `count`, after which a change is accepted.

**Fix.** A PySpark `count` that returns 0 marks its shuffles as [embedded](bug-spark-embedded-content-rule.md). The plugin wraps the listener of such a job to see its results.
A result that it does not recognize as a positive number counts as 0. `foreach`, which always counts 0 rows, is exempt.

**Rejected**, by reading:

- The call site `sortByKey at ...`. PySpark sets a call site only if no other thread is in an action, and only the last thread that leaves clears its own. So this job can have none, or that of an earlier `count`.
  It then equals a user's `count` in function, properties and result, which is why that one must be marked too.
- Marking every `count`. It would fail most reruns after a change, and every sort of a nondeterministic RDD, whose old bounds only cause skew.

**The same mistake elsewhere.** A scan of PySpark 3.5 and 4.1 for methods of `RDD`, `SparkContext`, `SparkSession` and `DataFrame` that call an action found two more: [schema inference](bug-spark-inferred-schema.md) and [`takeSample`](bug-spark-take-sample.md).
`zipWithIndex` and `histogram` were already marked.

**Test.** `PySparkIT.failsSortOfAnRddThatWasEmptyBeforeALoss`, also with a stale call site. It replaces the expected failure, which required sorted rows; no job can deliver those, because the RDD has no sort.

**Cost.** After a change, jobs on a shuffle whose `count` was 0 fail until it is created again. The function of each PySpark job is searched once more on the driver; that time was not measured.
