# A recomputed floating-point sum counted as nondeterministic

**Found by** the documentation, and shown by an independent tester (a model): after a loss, a deterministic job with two shuffles failed.

**Cause.** A reducer got its input ordered by attempt id. One retried map in the first run, or another scheduling order in the second, changed that order and
thus the last bits of the sums that the next map wrote. No hash can tell those from other content.

**Fix.** The reader requests its streams in the order of the maps, with `ReadRequest.Builder.keepAttemptOrder`. A recomputed task then gets exactly the input of
the lost one. A range of partitions is read in stored order, whatever the size of its batches. The client sorts the ranges of each fetch, as the protocol requires, so servers of any version work.

A second tester (a model) then showed that the fallback's new digest failed such a query after the loss of one executor, because Spark's reader delivers blocks as they arrive.
`FallbackReader` now opens one of Spark's readers for each map (`FallbackOrderIT`), so small blocks of one executor no longer share a request. Not measured.

That left aggregations, sorts and reads of over 2,000 maps in arrival order; see [the next fix](bug-spark-false-changes.md).

**Tests.** `LineageRollbackIT.acceptsRecomputedFloatingPointSums`, `BuiltInParityIT.readOrderDoesNotDependOnTheSizeOfBatches` and `AttemptOrderTest`.

**Cost.** A read's index takes 12 more bytes for each map.
