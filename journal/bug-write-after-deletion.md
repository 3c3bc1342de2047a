# An attempt committed after its shuffle's deletion or its application's end

**Found by** independent testers (models), with `client/write-deleted-shuffle` and `leads/write-after-end`. The commit succeeded, and the next inventory deleted its blocks.

**Cause.** A server was told of a deletion only if its inventory listed the shuffle or application.

**Fix.** The answer to each inventory has the ranges of ended application ids, and the shuffle deletions after the server's cursor. The ranges follow from the replicated state, so they
survive restarts and failovers, and exclude the ids that a lost log may have issued. A server passes a deletion to its store only when a push names that shuffle.

**What remains.** A write within one inventory interval of the deletion, or without a leader, is still accepted and then deleted.

**Test.** `WriteAfterDeletionTest`, whose four variants failed before.

**Cost.** Additive fields. An answer grows by up to two integers for each running application. Each node keeps the last 20,000 deletions in memory.
