# Seal each Spark shuffle

## Problem

0.2.1 accepted a recomputed map with other records, and then tried to find everything that derived from the old ones: later map outputs, caches, broadcasts, iterators, inferred schemas.
That took 17 files that recognized operators by class name and call site, and it turned off three adaptive rules. Each round of testing found another operator. Two wrong answers
([`take`](bug-spark-concurrent-take.md), [`takeSample`](bug-spark-take-sample.md)) could not be fixed, because their jobs equal sequences that had to succeed. Users without any loss got worse plans:
a generous `LIMIT` ran in one task.

## Decision

When Spark first has all maps of a shuffle registered together, their digests are sealed.

1. A recomputed map gets the seal in its handle, and throws if its digest differs. Spark retries the task, and then fails the job. Nothing records that failure, so a later attempt may match.
2. A map that started before the seal cannot know it. If it replaces a sealed output, the driver restores that output before the next stage attempt. Readers check a pinned hash, as before.
3. Only `removeShuffle` removes the seal. Spark calls it to ask for a new computation.

Readers and adaptive statistics need a complete shuffle, so both follow the seal, and every read of a map's partition returns the same records. The argument names no operator.

The check is `ShuffleSeal` in the client. `CommitRegistry` seals each map at its first commit, because its snapshots can read a range of maps before the shuffle is complete. The client sees bytes, not records, so the engine supplies
the digest. A default digest of the bytes would fail programs that follow the manual and write equal records in another order.

| Option | Result |
|---|---|
| Recognize operators (0.2.1) | Two open wrong answers, and changed plans |
| Seal at the first reader | Adaptive execution has already removed limits by then. With this variant, `AdaptivePlanIT.sealsShuffleBeforeItsFirstReader` fails. |
| Seal when a reducer has succeeded | Not built. Failed tasks fill caches. |
| Seal when the last map reports, as a prototype did | Spark can still ignore that map, and the seal then names an output that never existed. With this variant, `FallbackSealIT.ignoresLateMapInFaroThatWouldCompleteAFallback` fails. |
| **Prepare the seal then, and apply it if the tracker shows that map as registered or as last unregistered** | Chosen |
| Spark's row checksums (4.2) | By its source, they cover only SQL exchanges, and drop no caches. |

**Cost.** After a loss in a complete shuffle, an irreproducible job fails, and so does its rerun on the same RDD. 0.2.1 recovered it if it had delivered nothing. A
[false change](bug-spark-false-changes.md) now always fails the job, unless a task retry matches. Handles carry 8 bytes per map while maps are recomputed.

## Without a loss, nothing may fail

Each rule has a test that failed on Spark 3.5 and 4 with the rule removed.

| Case | Rule | Test |
|---|---|---|
| A late map in Faro completes a shuffle that has fallen back | Each placement has its own synthetic executor id. The driver reports it as lost, so Spark ignores its maps. | `FallbackSealIT.ignoresLateMapInFaroThatWouldCompleteAFallback` |
| A late built-in map completes a shuffle that has returned to Faro | A real executor cannot be reported as lost, so the shuffle stays while a job has its map stage. | `staysInTheBuiltInShuffleWhileItsMapsRun` |
| The quota refuses a late map | A complete shuffle does not fall back. | `keepsCompleteShuffleWhenTheQuotaRefusesALateMap` |
| A late map replaces a sealed output | Rule 2 | `SealIT.restoresSealedOutputThatALateMapHasReplaced` |
| Spark 4's file cleanup | Rule 3 | `acceptsNewContentOfARemovedShuffle` |

Two races remained at first, and `FallbackSealIT.survivesARefusalWhileTheSchedulerCompletesTheShuffle` reproduced both by blocking the scheduler's thread. Each failed a random shuffle without a loss.

- The report of the lost executor was an event, so completions that were already queued came first and completed the shuffle. The scheduler's thread now makes that call itself, directly before it would register a map of an earlier placement.
- A refusal could arrive between the last map's report and its registration. A shuffle now counts as complete from that report. Spark can still ignore the map, and a refused retry must then fall back. At first the state therefore answered only one refusal, and a second one failed the job (the test's case with two late maps, on Spark 3.5 and 4). It now lasts while an event without effect, posted with the report, is in the scheduler's queue. A timeout, and one answer for each map, were rejected on paper: both only narrow the race.

Not sealing such a shuffle was rejected: adaptive execution has already used its statistics.

An output that was only unreachable [can be restored](spark-output-restoration.md).

**A wrong guess.** The first version kept the seal of a shuffle that is removed while a job reads it. Spark also deletes that shuffle from the driver's tracker, so the job failed in either case, and the rule was dropped.

**One check of an operator remains.** `AdaptiveReads` fails a plan that skips partitions with records, which happens if [outputs are unregistered while Spark sums their sizes](bug-spark-search-without-digest.md). It changes no plan.

## The extra stage attempt

The [extra attempt](bug-spark-last-attempt.md) reran all inputs of a stage, which an intact random one cannot survive now. It reruns only the shuffle with the reported loss. That alone would abort a stage with losses in two inputs,
so each shuffle that is rerun earns one more attempt. This also fixes two inputs without the digest (`FallbackLossIT`). A stage that fails forever takes up to one attempt per input more than before.

A fallback still finds one executor's lost files per attempt. A search by the driver would have to fetch a block from every executor, and was not built.

## Concurrent recoveries

The driver's endpoint [ran one search at a time](bug-spark-serial-loss-search.md). Now each shuffle has at most one search, which its reports share, and a report is answered when no shuffle of its stage has one.
Eight threads bound the memory of the requests. With threads alone, the ninth search would wait another 10 s for the same dead server, so the timeouts count from the report.
`LossSearchIT` requires 12 jobs to finish within 2 s of the first; it fails if the timeouts count from the start of each thread.

## Checks

`RandomLossIT` runs eight kinds of action in three threads, on maps with two possible contents, while outputs are lost and stage attempts leave late maps.
With `spark.faro.digest=false`, all four of its cases return wrong ids in the first round. New seeds, with `-Dfaro.rounds=20`, in Faro and in a fallback:

| Spark | Seeds | Results | Wrong results | Explicit errors | Lost outputs |
|---|---|---|---|---|---|
| 3.5.9 | 7001 to 7004 | 2,306 | 0 | 94 | 1,591 |
| 4.3.0 | 7001 to 7004 | 2,277 | 0 | 123 | 1,566 |

The first run of seed 7001 crashed Spark's scheduler. That was the test's bug: its planned fetch failure named a guessed shuffle id, which a concurrent action had given to another shuffle. It now fixes the id before its threads start.

A write of an aggregation under `LIMIT 50000000`, on PySpark 3.5 with four slots, wrote 4 files in each of six runs, on Faro and on the built-in shuffle.

Of the testers' 34 Spark cases for the bugs of 0.2.0, 25 pass on Spark 3.5.9, and none gives a wrong answer. `empty-join-keeps-shuffle` and `spark-rollback-consumed-early` [did not pass in 0.2.1 either](spark-promises-0.2.1.md).
Seven changed from a right answer to "Shuffle N is nondeterministic". Each shuffles by an unseeded random key, loses that shuffle, and allows one failure but requires a rerun of the same RDD to succeed:

| Case | Loss, and what had read the old content | Test that replaces it |
|---|---|---|
| `union-after-loss` | Erased servers; the first branch of a union | `RandomLossIT` (union), `RecomputationIT.failsMapStageWhoseInputHasOtherObjects` |
| `cached-by-failed-task` | Erased servers; a partial cache | `RecomputationIT.failsJobWhoseRecomputedMapsHaveOtherObjects` |
| `consumer-of-cache` | Erased servers and a killed executor; maps over a cache | `RecomputationIT.failsMapStageWhoseInputHasOtherObjects` |
| `cache-of-later-stage` | Erased servers; a cache behind a second shuffle | `SealIT.keepsCacheAndCheckpointOfALostShuffle` |
| `local-iterator` | Erased servers; earlier partitions of an iterator | `SealIT.failsEveryJobOnALostRandomShuffleAndSaysHowToContinue` |
| `python-bytes` | Erased servers; finished result tasks | `check_nondeterministic_job` in `PySparkIT` |
| `fallback-without-digest` | A killed executor in a fallback; finished result tasks | `CoordinatorOutageIT`, `RandomLossIT` (built-in) |

## Replaced tests

**They accepted changed content, and now require the error:**

| Old test | Now |
|---|---|
| `RecomputationIT.failsOnlyTheJobThatDeliveredOtherRows`, `...OtherObjects` | `failsJobWhoseRecomputedMapsHaveOtherRows`, `...OtherObjects`: the rerun fails too |
| `recomputesMapStageThatReadOtherObjects` | `failsMapStageWhoseInputHasOtherObjects` |
| `recomputesEveryBranchThatReadOtherObjects` | Deleted; `SealIT` and `RandomLossIT` combine two branches |
| `acceptsOtherRowsBetweenJobs` | `recomputesSeededRandomColumnsInOneStageAttempt` for `rand()`, and `SealIT.failsDatasetWithABroadcastUntilItIsCreatedAgain` |
| `ServerFailureIT.rerunsReducersOfNondeterministicPartitioning` | `failsQueryWhoseReducersReadNondeterministicPartitioning` |
| The rerun in `CoordinatorOutageIT`, and in PySpark's `check_nondeterministic_job` | It fails; in the former, a new RDD gives all ids |
| `AdaptivePlanIT.keepsAggregateOverOneRow`, `keepsLimit`, `keepsJoinWithAnEmptySide...`, `failsPlanWhoseRemovedSideIsNoLongerEmpty` | `failsPlanWhoseRowCountALossWouldChange`, with those three plans |

**They exercised deleted code, one operator each, and are deleted.** `SealIT` and `RandomLossIT` cover caches, checkpoints, broadcasts, iterators, `take`, `zipWithIndex`, unions and concurrent jobs. No test remains for
`pivot`, `transpose`, `sliding`, subqueries, inferred schemas or `sampleByKeyExact`, because the failing map does not depend on its reader.

- `EmbeddedResultIT` (27 tests) and `ConcurrentRollbackIT` (3).
- The first 12 tests of `LineageRollbackIT`. Its 6 tests of equal digests are `DeterministicRecomputationIT`. They now unregister outputs, because `removeShuffle` would remove the seal and pass any content.
- In `AdaptivePlanIT`: the tests of replaced rules, of limits over a cache, of a builder's second application and of `Filter true`, and two expected failures about new queries after a change.
- In `PySparkIT`: the checks of `sortByKey`, inferred schemas, `transpose`, `sliding`, `zipWithIndex`, large functions, and `take` under other call sites, after a `lookup` or beside another.

**Expected failures that now pass:** PySpark's `take` around another and `takeSample` without a call site (the first now also requires the inner `first` to fail), the empty side below a semi or anti join,
the top-k sort of one row, two inputs in a fallback without the digest (now also run with it), and concurrent searches (12 jobs instead of 2).

**Changes to the harness:**

- `FallbackLossIT`'s maps wrote their executor's directory into their records, so they were irreproducible by accident. An accumulator carries it now.
- `TaskLog.attach` first drains the listener bus. On a loaded machine, `readsOutputThatHasReplacedALostOne` once counted two failed stage attempts, where the driver's log shows one after the call and one of the job before it.
- `LossSearchIT.keepsIntactMapsWhileAttemptsFindCorruptOnes` also runs with the digest and eight corrupt maps, which reaches the extra attempt beside an intact random input.
