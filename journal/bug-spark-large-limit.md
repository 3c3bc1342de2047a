# A large limit computed its input twice

**Closed in 0.3.0** by [the seal](spark-seal.md). The rest describes 0.2.1.

**Found by** an independent tester (a model). Without any fault, `observe` before `orderBy(...).limit(1000000)` reported 20,000 of 10,000 rows (P118). Accumulators doubled too.

**Cause.** An [earlier fix](bug-spark-adaptive-row-counts.md) had lowered the default of `spark.sql.execution.topKSortFallbackThreshold`, so that a very large limit over few rows did not exhaust the heap.
That gave every such query a global sort, which first samples its input. Spark itself uses that sort only if a finished stage has fewer rows than the limit, and the new plan has no additional shuffle.

**Fix.** The threshold keeps Spark's default. A runtime rule acts where `EliminateLimits` would, for limits from 1,000,000: it puts a filter that accepts all rows between the limit and the sort, so that the planner
selects no top-k sort. Adaptive execution rejects that plan if it adds a shuffle, as it does Spark's own. The limit stays, so a recomputation with more rows is still limited.

**Open.** A tester (a model) then exhausted the heap with a limit of 10^9 over one row, and in a write after `repartitionByRange`. The plan without the top-k sort has one more shuffle than Spark's, so it is rejected.
The lower threshold had covered both. The fix stays, because doubled metrics are a wrong answer. `avoidsTopKSortOfOneRowUnderAVeryLargeLimit` is expected to fail.

**Rejected.** Any other threshold only moves the difference to other limits.

**Tests.** `BuiltInParityIT.computesTheInputOfALargeLimitOnce` and `AdaptivePlanIT.keepsVeryLargeLimitOverASort`. `sortsFewRowsUnderAVeryLargeLimit` is unchanged.
For 28 queries on PySpark 4.1, the final plan had a top-k sort exactly if that of the built-in shuffle had one. On 3.5, three with an `OFFSET` had an ordinary sort instead.

**Cost.** One more traversal of the plan at each adaptive optimization, not measured. A very large limit that Spark would not remove needs as much memory as with the built-in shuffle.
