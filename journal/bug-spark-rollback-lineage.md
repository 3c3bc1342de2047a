# Data from a shuffle's old content survived its recomputation

**Found by** independent testers (models), in five ways: a union's finished branch, partitions that failed tasks had cached, maps that had read only a
cache, a cache behind a second shuffle, and a second job that consumed a pending rollback. Each job succeeded with about 30,000 of 40,000 ids. With many
cached iterations the scheduler's time also grew quadratically.

**Cause.** The driver rolled back the consumers that successful tasks had reported. Everything else that derives from a shuffle was invisible to it.

**Fix.** Before each stage attempt the driver pins the digests of the stage's inputs in their handles, and a task that finds others ends with a fetch
failure. One linear traversal gives each RDD a version, the latest change in its lineage. Map outputs and caches of an older version are discarded, and one result
may have only one version. Tasks that could still fill a stale cache are killed first. Checkpoints, broadcasts, subqueries and `zipWithIndex` cannot be recomputed,
so a job that combines them with the changed shuffle fails. So does a plan that skips partitions which are no longer empty. That check also covers outputs
that are unregistered while the scheduler sums their sizes: `getStatistics` skips missing outputs in 3.5.9 and 4.3.0.

**What failed.** A discarded shuffle first counted as changed again when it had been recomputed, which failed the recommended rerun. A late map of an
old version cannot be rejected, because Spark registers it after the accumulators, so it is unregistered before the next attempt.

**Tests.** `LineageRollbackIT`, `ConcurrentRollbackIT`, and `LineageTraversalIT`, which counts the visits of one RDD. The tester's case `spark-rollback-consumed-early` now deadlocks by itself: it keeps the maps blocked until a second job has
counted a stale cache, which is now dropped and needs those maps. With that count in its own thread, and 3 s before the maps are released, the case gives the right answer.

**Cost.** A complete cache of a changed shuffle is dropped, so caching no longer fixes a random column across a loss. Discarding a stage's input takes one more
stage attempt. The scheduler blocks for up to 30 s while killed tasks end. A Dataset with a stale broadcast must be created again.
