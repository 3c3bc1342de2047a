# A failed map left the spill files of its combiner

**Found by** an independent tester (a model). Three cancelled `reduceByKey` jobs left 12 files with 84 MB in the executor's local directory, until the executor exited. The built-in shuffle left none (P118).

**Cause.** The writer fills Spark's `ExternalSorter`, and only then called the method that registers the sorter's clean-up. An exception or a kill during the filling skipped that call.

**Fix.** The writer registers the clean-up when it creates the sorter. Stopping a sorter twice is harmless.

**Elsewhere.** The reader's sorter is filled by the same method as in Spark's own reader, and a shuffle that has fallen back uses Spark's writer.

**Test.** `BuiltInParityIT.deletesTheSpillFilesOfAFailedMap`, in which 27 files remained without the fix.

**Cost.** None.
