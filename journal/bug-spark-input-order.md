# A recomputed floating-point sum counted as nondeterministic

**Found by** the documentation, and shown by an independent tester (a model): after a loss, a deterministic job with two shuffles failed.

**Cause.** A reducer got its input ordered by attempt id. One retried map in the first run, or another scheduling order in the second, changed that order and
thus the last bits of the sums that the next map wrote. No hash can tell those from other content.

**Fix.** The reader requests its streams in the order of the maps, with `ReadRequest.Builder.keepAttemptOrder`. A recomputed task then gets exactly the input of
the lost one. A range of partitions is read in stored order, whatever the size of its batches. The client sorts the ranges of each fetch, as the protocol requires, so servers of any version work.

Sums still differ if an aggregation spills at other points, or if the input has fallen back, where Spark delivers blocks as they arrive. The job then fails safely.

**Tests.** `LineageRollbackIT.acceptsRecomputedFloatingPointSums`, `BuiltInParityIT.readOrderDoesNotDependOnTheSizeOfBatches` and `AttemptOrderTest`.

**Cost.** A read's index takes 12 more bytes for each map.
