# Without the digest, the loss search bypassed Spark's own checks

**Found by** models that read the code. Neither case was seen to give a wrong answer in a real job.

**An indeterminate input.** The search unregistered the lost maps of every input. Early releases of Spark 3.5 roll back only the shuffle that a fetch failure names, so with
`spark.faro.digest=false` nothing rolled back the readers of another, indeterminate input. The search now leaves such an input to its own fetch failure, which costs one
more stage attempt. Test: `LossSearchIT.leavesIndeterminateShuffleToItsOwnFetchFailureWithoutTheDigest`.

**Outputs that are unregistered off the scheduler's thread.** The scheduler checks that a map stage is complete, and then sums its sizes, skipping missing outputs. A loss report or a
fallback between these two calls makes partitions look empty, and adaptive execution may plan no task for them. The check for skipped partitions ran only with the digest,
and now always runs. Test: `AdaptivePlanIT.failsPlanThatSkipsWrittenPartitionsWithoutTheDigest`. Cost: one traversal of the lineage for each stage attempt.

The race itself remains, and fails that query with an error. It needs a report of a late or speculative task, or of another job, between two consecutive calls of the scheduler, whose event queue has no event that runs a plugin's code.
