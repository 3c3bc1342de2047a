# `pivot`, `sliding` and exact samples kept values of lost records

**Found by** a reviewer (a model), as a suspicion. Tests confirmed that, after a loss in a random shuffle, these jobs succeeded with values that Spark had collected from the old records:

| Method | Embedded value | Recognized by |
|---|---|---|
| MLlib's `sliding` | The first elements of each partition | The class of the job's function, since `setCallSite` replaces the call site |
| `sampleByKeyExact` | The threshold of each key | The job's scope |
| `pivot` without a list of values | Its columns; a row with another value is dropped | The shape of the query that collects them |
| `histogram` with a number of buckets (by reading; no test) | The minimum and maximum | The scope, or the name in PySpark's function |

**Cause.** Each runs an ordinary action, which the plugin took for a result that goes to the user.

**Fix.** These jobs now mark their shuffles as [embedded](bug-spark-embedded-content-rule.md).

**Rejected.** Marking the shuffles of every finished job would cover all libraries, but would fail every rerun after a change, against P129.

A tester (a model) then got wrong answers from two more methods:

- Spark 4's `transpose` collects its rows in the analyzer. Its top-k sort was marked, but over one row the optimizer removes that sort. A `collect` of a physical plan that belongs to no query now counts as embedded (`PySparkIT.failsTransposeOfLostRows`).
  With a `spark.sql.execution.topKSortFallbackThreshold` below its row limit, it still kept the old rows on 4.1.2: it then takes them from a full sort, in jobs without a scope.
  The rule now tests the type of the tasks' results instead of the scope, which covers `take` too and still excludes iterators. As a tester (a model) found, `ANALYZE TABLE ... FOR COLUMNS` now counts as embedded too.
- PySpark's [`sortByKey` of an empty RDD](bug-spark-sort-of-empty-rdd.md).

**Tests.** `EmbeddedResultIT.failsPivotWhoseColumnsWereCollectedFromOtherRows`, `failsExactSampleWhoseThresholdsWereComputedFromOtherRecords`, and `check_sliding` of `PySparkIT`.

**Cost.** After a change, such jobs fail until the shuffled data is created again.
