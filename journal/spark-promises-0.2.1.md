# The Spark promises of 0.2.0 that read differently in 0.2.1

| Promise in 0.2.0 | In 0.2.1 |
|---|---|
| P125: one stage retry recomputes only the maps that lost blocks, after a search of up to 60 s | It holds, and the [60 s are enforced again](bug-spark-corrupt-maps.md). The further attempt of a rollback is not new: it occurs only when a shuffle has changed, which is known only after its recomputation, and 0.2.0 also reran the later stages then. All maps rerun [only where 0.2.0 aborted the stage](bug-spark-last-attempt.md). |
| P129: no wrong answer; a failed job is right when it is run again | It holds for what 0.2.0 covered, and now also across jobs, in fallbacks and for all PySpark values. Both halves cannot hold once a broadcast, subquery, checkpoint or `zipWithIndex` has the old records: Spark keeps that value in the plan and cannot recompute it, so a rerun of the same object is either wrong, as in 0.2.0, or fails. New queries on that shuffle fail too. Those that would embed the new records must; for the others, [three attempts gave wrong answers](bug-spark-new-queries-after-change.md). |
| P130: a deterministic job, also in PySpark, survives, except for order-dependent sums and lists over recomputed input | That exception has shrunk to aggregations that spill at other points. PySpark had no exception, because its hash ignored floats, bytes and list order. That contradicts P129: [no digest accepts those sums and detects a random float](bug-spark-false-changes.md). Its hash also ignored the order of dicts, which [can hide a wrong answer](bug-spark-false-changes.md), so a dict that is built from randomly ordered input now counts as changed; one from fixed input survives (`PySparkIT`). The order of a set is unspecified, and still ignored. Fallbacks and other PySpark serializers had no digest at all. Hash tables in another order already failed in 0.2.0, and fewer do now. |
| P135: finished queries keep at most a tenth of the quota | It holds for unreachable queries, as far as the requested collections run. For a referenced Dataset it contradicts P118, the built-in shuffle's results: Spark reuses the shuffles in the next run, a recomputation of a random one gives other rows, and that it is random shows only after the deletion. |

## Coordinators (P19, P131, P133)

No running job fails or falls back because of the coordinators alone. `CoordinatorOutageIT` kills the coordinator for longer than the lease. New shuffles stay in Faro, and with `spark.faro.fallback=false`
an iterator over a random shuffle and a query with a broadcast finish without a failed task, although a server crashes meanwhile.

## Evictions (P128, P113)

The stronger statement [now holds](bug-eviction-after-failover.md).

## Replacements for two testers' cases

| Case | Why it is wrong now | Replacement |
|---|---|---|
| `empty-join-keeps-shuffle` | It keeps references to its Datasets, and requires their deletion | `LongLivedApplicationIT.deletesShufflesOfRemovedJoinsOnceTheyAreUnreachable` |
| `spark-rollback-consumed-early` | It blocks the maps until a second job has counted a cache that is now dropped, and needs those maps | `ConcurrentRollbackIT`, whose second job runs in its own thread and must also give the right answer |
