# An aggregation with an ordering that has ties left keys uncombined

**Found by** an independent tester (a model). No fault was involved.

**Symptom.** A shuffle with an aggregator and a case-insensitive ordering returned 634,171 rows instead of 500,000 once the reducer spilled.

**Cause.** The reader gave both the aggregator and the ordering to one `ExternalSorter`. When that merges spills, it takes the ordering for
total and combines only adjacent equal keys. Spark 4 does the same, and Spark 3.5 aggregates first.

**Fix.** The reader aggregates and then sorts, on every Spark release. On Spark 4 it is thus right where the built-in shuffle is not.

**Test.** `BuiltInParityIT.combinesKeysThatTheOrderingTies`.

**Cost.** Such a reducer can spill twice, as with Spark 3.5's own shuffle. Not measured.
