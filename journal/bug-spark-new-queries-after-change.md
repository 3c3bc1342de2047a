# Every job failed on a changed shuffle that had been embedded

**Found by** a reviewer (a model) of [the rule](bug-spark-embedded-content-rule.md) that caused it. After a loss in a random shuffle that a broadcast had read, even `count` failed, which worked in 0.2.0 (P129).

**Fix.** The earlier attempts guessed which jobs contain an old result, and each miss was a wrong answer. The driver now accepts only jobs that are known to contain none, so a miss is a failure:

| Accepted | Why it holds no old result |
|---|---|
| An RDD that is older than every result, and is no checkpoint | Its closure was complete before they existed. |
| An RDD in the scope of a method of the RDD API that embeds nothing, or a Python function without such a method | SQL creates its RDDs in an operator's scope. |
| A query that is newer than every result, has no subquery, and reads only known sources and accepted RDDs | It computes its own broadcasts. The check of its sources covers the inputs of those. |

Two kinds of job no longer count as embedded. A top-k sort does not if the analyzed plan has no subquery, and no limit below a join, which pruning could copy into one.
A PySpark function above 1 MiB is searched in its broadcast's file, up to 32 MiB and unless that file is encrypted.

**Proof that a new broadcast must fail.** Let `a` be a checkpoint of `range.join(broadcast(s))`, and let the shuffle `s` change. If the same query may run again, its Dataset `b` holds the new broadcast.
`b.checkpoint()` and the union of both checkpoints' RDDs then have no shuffle in their lineage, so Spark calls no code of the plugin that could stop them, and they mix two contents.
The only point of refusal is the job that embeds the new content. `acceptsNewQueryOnAShuffleThatWasBroadcast` therefore stays an expected failure.

**What failed.** A tester (a model) got wrong group sizes from an old RDD inside `foreachBatch`: its job inherits the execution id of the micro-batch, which is a new query over files.
The id of a micro-batch, or of a command that may call a connector, now identifies no query (`failsOldRddInsideForeachBatch`).
The same tester lost half the rows of a join below a top-k sort: the optimizer's Bloom filter is a subquery that the analyzed plan lacks, and its job inherits the sort's scope.
Only the job whose tasks return the sorted rows is now exempt (`failsRerunOfATopKSortWithARuntimeFilter`).

**Open, without a proof.** Jobs outside the table still fail: iterators and `rdd` of a new Dataset, which have no execution id, and queries with a subquery, a checkpoint, a newer cache or another kind of source.

**Tests.** `EmbeddedResultIT.acceptsNewQueriesThatEmbedNothing`, `acceptsJobsAfterACollectedTopKSort`, `failsRerunOfATopKSortWithATopKSubquery`, `refusesToBroadcastTheNewContentOfAShuffleThatWasBroadcast`, and `PySparkIT`.
Three tests that required or allowed a failed `count` now require the right answer.

**Cost.** The scheduler's thread reads a large Python function once for each attempt of a result stage. The plugin reads three more private fields of Spark.
