# The digest missed fallbacks, PySpark values and iterators

**Found by** the documentation, which listed the gaps. An independent tester (a model) turned each into a job that succeeded with missing and repeated ids.

**Causes and fixes.**

| Gap | Fix |
|---|---|
| A shuffle that had fallen back had no digest, and a move to or from Faro always counted as a change | The map reads its file back and computes the same digest, which reaches the driver in an accumulator. A location cannot carry it, because Spark groups fetches by location. A complete built-in shuffle also no longer returns to Faro. |
| The hash of a pickle ignored floats, bytes and the order of lists, and covered nothing of another format | It covers everything except the order of rows and sets. Another format is hashed as bytes. |
| `toLocalIterator`, `take` and `tail` run one job for each range of partitions | A job that starts where another on the same RDD ended belongs to the same result. For PySpark's `take`, whose jobs have their own RDDs, the parent counts. |

Rounding floats before hashing would tolerate reordered sums, but equates distinct values. [A fixed input order](bug-spark-input-order.md) keeps sums equal instead.

A job does not identify its iterator. The first version continued the newest result that had ended at a partition, so an old iterator passed if a new one waited at the same
partition. A job must now match every iterator that waits there. An abandoned iterator cannot be told from a paused one, so after a change it fails later iterators over the same RDD object.

**Tests.** `CoordinatorOutageIT`, `PickleHasherTest`, `PySparkIT` and `LineageRollbackIT.failsIteratorThatHasDeliveredOtherRecords`. `PySparkIT` required that lists and sums over
randomly ordered input count as equal. They are other values, so it now reorders sets, and a job with a fixed input checks lists and sums.

**Cost.** A map that has fallen back deserializes and serializes its output once more. Not measured.
