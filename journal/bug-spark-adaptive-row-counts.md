# Adaptive plans relied on the row counts of lost maps

**Found by** an independent tester (a model): after a loss, `limit(1000)` over a random filter returned up to 1,033 rows.

**Cause.** Adaptive execution plans with the statistics of finished stages, and keeps the plan when their maps are recomputed. In the sources of Spark SQL 3.5.9 and 4.3.0 it uses them for:

| Decision | With other rows, on both releases | Now |
|---|---|---|
| `EliminateLimits`, also over a cache | 20 rows for `limit(10)` | Excluded |
| `OptimizeOneRowPlan` removes sorts and aggregations | `distinct` gave 20 rows instead of 2 | Excluded |
| `AQEPropagateEmptyRelation` | An anti join gave 20 rows instead of 5 | Excluded, and [later applied with a mark](bug-spark-empty-join-side.md) |
| Coalescing and skew splits omit empty partitions | Missing rows | The job fails, as before |
| Join strategy, local reads, bounds of ranges | Right for any rows | Unchanged |

**Fix.** The plugin adds the three rules to `spark.sql.adaptive.optimizer.excludedRules`, in the application's configuration and again in the active session at each exchange.

**Rejected.** Failing every adaptive plan whose shuffle has changed fails every rerun of a query with a random column. Comparing row counts does not suffice: a removed branch is not in
the lineage, so it is never recomputed, and its new count is unknown. The jobs of `Dataset.rdd` have no execution id, so their plan cannot be inspected for a limit either.

**What failed.** A tester (a model) found that `ORDER BY ... LIMIT 100000000` over 100 rows then ran out of memory, because a top-k sort allocates for its whole limit. Such a limit now gets an
[ordinary sort](bug-spark-large-limit.md). A join with an empty side also [reported the errors of its other side](bug-spark-empty-join-side.md).

**Tests.** `AdaptivePlanIT`. Its `keepsLimit` replaces an expected failure that lost only the first shuffle. The limit now has a shuffle of its own, so the test loses both, and no longer accepts an error.

**Cost.** A query runs the operators that these rules would have removed. Not measured. `spark.faro.digest=false` keeps the rules.

A session that [replaced the setting](bug-spark-replaced-rules.md) needed another fix.
