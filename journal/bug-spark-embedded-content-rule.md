# Old broadcasts, checkpoints and offsets still met recomputed shuffles

**Found by** independent testers (models), after [two](bug-spark-rollback-lineage.md) [fixes](bug-spark-embedded-results.md) of the same kind. After a loss in a random shuffle:

- PySpark's `zipWithIndex` gave 19,941 distinct indexes for 20,000 rows if another job, or a failed first run, had recomputed the shuffle.
- A checkpoint that was broadcast, used in a subquery or checkpointed again was joined with the new rows: about 3,800 of 4,000 counts were wrong.
- `toLocalIterator` and `rdd` of a Dataset with an old broadcast succeeded with wrong counts.

**Cause.** The driver guessed which RDDs contain an embedded result, from their classes and from the range of ids between the result and the change. PySpark and SQL create
RDDs for old results at any later time, and a stage without a shuffle, which can copy such a result, never calls the plugin.

**Fix.** The guess is gone. When a job has finished whose result Spark embeds, the shuffles below it are marked. If a marked shuffle changes, every job that depends on it fails.
Any wrong combination needs the new content, so one of its jobs has that shuffle in its lineage, however the old content got there.
A job that would embed content which has already changed fails instead.

**What failed.** The call site of the counting job does not identify `zipWithIndex`: `setCallSite` replaces it, and PySpark sets none while another thread is in an action. The JVM's job is now recognized by its
scope, and PySpark's by its pickled function. PySpark broadcasts a function above 1 MiB, so every such job counts. A value that the program itself carries between actions is not tracked.

**Tests.** `EmbeddedResultIT` and `PySparkIT`. Four of the former's tests ran a job on the old shuffled RDD after the error; they now expect that job to fail, or create the RDD again.
The order of a Python dict was reported as ignored too. It has counted since `c01940d`, which `PickleHasherTest` checks.

**Cost.** After such a change, jobs that contain no old result fail too, until the shuffled Dataset or RDD is created again.
Spark runs a collected `orderBy(...).limit(...)` in an operator's scope, like a subquery, so it marks its shuffles too.
Both worked in 0.2.0, and [a later change](bug-spark-new-queries-after-change.md) fixed the second.
