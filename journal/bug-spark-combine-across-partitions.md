# A map-side combine merged keys of different partitions

**Found by** an independent tester (a model), with a histogram over `Math.rint`. No fault was involved.

**Symptom.** `reduceByKey` counted 0.0 and -0.0 under whichever key came first in each map. The same held for -1 and -1L.

**Cause.** The writer created Spark's `ExternalSorter` without a partitioner. The sorter combines by the pair of partition and key, and
compares keys with Scala's `==`, which equates keys that the partitioner separates.

**Fix.** The writer passes the dependency's partitioner and key ordering, as `SortShuffleWriter` does. A comparison of the rest of the writer and
reader with the sources of Spark 3.5.9 and 4.3.0 found one more departure that changes results, in
[the reader](bug-spark-combine-partial-ordering.md).

**Test.** `BuiltInParityIT.combinesOnlyKeysOfTheSamePartition`.

**Cost.** The partitioner runs once more for each input record of a combine, as in the built-in shuffle. Not measured.
