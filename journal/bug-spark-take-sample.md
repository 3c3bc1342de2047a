# `takeSample` returned more rows than requested

**Closed in 0.3.0** by [the seal](spark-seal.md). The rest describes 0.2.1.

**Found by** a developer (a model), while [searching PySpark](bug-spark-sort-of-empty-rdd.md) for methods that embed a result. A shuffle of 5 rows was lost between the two jobs of `takeSample(False, 10)`.
Its recomputation had 20 rows, and the call returned all of them (P129).

**Cause.** It counts the RDD, and collects all of it if the count does not exceed the sample's size. The plugin took them for two independent actions.

**Fix.** The jobs of `takeSample` mark their shuffles as [embedded](bug-spark-embedded-content-rule.md). Scala's have its scope, and PySpark's its call site.

**Open.** While another thread runs an action, PySpark sets no call site. A tester (a model) showed that it sets that of the outer function inside `foreachBatch` and `InheritableThread`. The two jobs then equal a user's `count` and `collect`, between which a change must be accepted (P129).
No rule on jobs can satisfy both. `PySparkIT.failsTakeSampleWhileAnotherThreadRunsAnAction` is expected to fail.

**Tests.** `PySparkIT.failsTakeSampleThatCountedLostRecords` and `EmbeddedResultIT.failsJobsAfterTakeSampleUnderAnotherCallSite`.

**Cost.** After a change, jobs on a shuffle that `takeSample` has read fail until it is created again, even if that call had finished.
