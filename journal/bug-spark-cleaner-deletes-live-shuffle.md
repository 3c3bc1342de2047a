# The query cleaner deleted shuffles that were still in use

**Found by** an independent tester (a model). No fault was involved.

**Symptom.** A Dataset joined rows of random groups with the broadcast sizes of those groups. 59,000 of 60,000 rows were wrong, in the first run of
`toLocalIterator` and in the second of `collect`. Shuffles of a join that adaptive execution removed were never deleted.

**Cause.** `FinishedQueryCleaner` deleted the shuffles of finished queries beyond a tenth of the quota. No listener event shows whether a Dataset or
iterator will be used again, so the shuffle was recomputed with other rows while the plan kept its broadcast.

**Fix.** The cleaner deletes nothing. It calls `System.gc()` at the start or end of a query while recent shuffles exceed a tenth of the quota, and
Spark deletes what is unreachable. A query is still reachable at its own end, so each shuffle counts for three collections.

**Rejected.** Deleting only shuffles that no stage has read would free those of a removed join. It would also delete the input of
`toLocalIterator` before its first job, after adaptive execution has planned with its sizes.

**Tests.** `LongLivedApplicationIT.keepsShufflesOfReachableDataset` and `deletesUnreachableQueriesBeforeTheyFillTheQuota`. The latter replaces a test
that required the deletion of referenced Datasets. The tester's case `empty-join-keeps-shuffle` and its control require the same, and so still fail.

A Thrift server of Spark 3.5.5 answered 30 of 30 queries of about 26 MB each under a quota of 100 MiB, with 59 collections and no fallback. A Connect server was not run.

**Cost.** A Dataset that the program references keeps all its shuffles, with both copies, where all finished queries together kept a tenth of the
quota. Beyond the quota, new shuffles fall back. The driver pauses for up to three full collections for each tenth of the quota that it writes.
