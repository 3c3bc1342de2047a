# The lineage rollback missed reused exchanges and several embedded results

**Found by** an independent tester (a model), who read [the fix](bug-spark-rollback-lineage.md) and ran it.

| Symptom after a loss | Cause | Fix |
|---|---|---|
| A join of a shuffle with its own aggregate had 100 of 100 wrong totals | The traversal found the change only at the stage's own reader, after it had passed the aggregate | It repeats until it finds no change |
| Broadcasts under `Dataset.rdd`, a cache, a checkpoint or an iterator were combined with new rows, and plain RDD jobs after any query failed | A result counted as embedded if its SQL execution ran another job, which was a guess for jobs without an execution | A job that a SQL operator starts is recognized by its scope. Its result counts for its own plan, and for every operator's RDD created between it and the change |
| `zipWithIndex` repeated indexes | Its version was taken at its first use | Its counting job is recognized by its call site |
| Without a fault, records that reference a shuffled RDD could not be shuffled twice | Each deserialization inverts an accumulator's side | A task's handle is serialized without its accumulator |

**Tests.** `EmbeddedResultIT`, `PySparkIT` and `BuiltInParityIT.shufflesRecordsThatReferenceAShuffledRdd`.

This left [removed limits](bug-spark-adaptive-row-counts.md) wrong, and [one rule](bug-spark-embedded-content-rule.md) has since replaced its guess of which RDDs contain a result.

**Cost.** After a change, unrelated Datasets over the same cache can fail until they are created again.
