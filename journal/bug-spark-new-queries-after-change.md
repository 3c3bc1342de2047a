# Every job fails on a changed shuffle that has been embedded

**Closed in 0.3.0** by [the seal](spark-seal.md). The rest describes 0.2.1.

**Found by** a reviewer (a model) of [the rule](bug-spark-embedded-content-rule.md) that causes it. After a loss in a random shuffle that a broadcast has read, even `count` fails, which worked in 0.2.0 (P129).

**Fixed.** Two kinds of job no longer count as embedded:

- A collected top-k sort, if the analyzed plan has no subquery, no limit below a join, and no connector that may run its own plans. The first version exempted every job in the sort's scope, and a tester (a model) lost half the rows of a join:
  the optimizer's Bloom filter is a subquery that inherits that scope. Only the job whose tasks return the sorted rows is now exempt.
- A PySpark function above 1 MiB. It is searched in its broadcast's file, up to 32 MiB and unless that file is encrypted.

**What failed.** A third attempt to accept new jobs listed those that are known to be free of old results: RDDs older than every result, and queries that are newer and read only such RDDs, files and constants.
It passed the earlier testers' cases and 840 random plans under losses. Testers (models) then found two wrong answers:

| Case | Cause |
|---|---|
| An old RDD inside `foreachBatch` | Its job inherits the execution id of the micro-batch, which is a new query over files. |
| A pivot whose columns came from an empty stage | The removed stage's mark did not say that newer queries may contain the result. |

The first was patched. After the second, the acceptance was removed, because each miss is a wrong answer. `acceptsNewQueryThatEmbedsNothing` is expected to fail; no proof shows that it must.

**Proof that a new broadcast must fail.** Let `a` be a checkpoint of `range.join(broadcast(s))`, and let the shuffle `s` change. If the same query may run again, its Dataset `b` holds the new broadcast.
`b.checkpoint()` and the union of both checkpoints' RDDs then have no shuffle in their lineage, so Spark calls no code of the plugin that could stop them, and they mix two contents.
The only point of refusal is the job that embeds the new content. `acceptsNewQueryOnAShuffleThatWasBroadcast` therefore stays an expected failure.

**Tests.** In `EmbeddedResultIT`: `acceptsJobsAfterACollectedTopKSort`, the two `failsRerunOfATopKSort...`, `failsOldRddInsideForeachBatch` and `failsPivotWhoseColumnsWereCollectedFromAnEmptyStage`. In `PySparkIT`: `check_large_function`.

**Cost.** The scheduler's thread reads a large Python function once for each attempt of a result stage.
