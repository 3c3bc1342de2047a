# A session that replaced the excluded rules lost a limit

**Found by** the author (a model) of [the exclusion](bug-spark-adaptive-row-counts.md). A session set `spark.sql.adaptive.optimizer.excludedRules` and limited a cache. After a loss, `limit(10)` returned 20 rows.

**Cause.** The plugin restored the setting when an exchange registered its shuffle. A cache is a stage without an exchange. The setting could also be replaced while a stage was running,
because Spark reads it anew for each optimization.

**Fix.** The plugin installs a SQL extension. One rule restores the setting whenever a stage is created. Another runs after Spark's rules, and discards the optimized plan if the setting is not the instance that
its thread last checked. Spark then keeps the current plan, as it does for any invalid one. The hook in `registerShuffle` is gone.

**Rejected.** Injected rules run after Spark's own, so they cannot hide a row count from them. Comparing values instead of instances would miss a replacement that another query has already restored.

**Tests.** `AdaptivePlanIT.keepsLimitOverACacheAfterTheSessionReplacedTheRules`, formerly an expected failure, and `keepsLimitIfTheRulesAreReplacedWhileAStageRuns`.

**Cost.** `spark.sql.extensions` has one more entry. A query skips one optimization if the setting changes under it.
