# Review of the Spark tests that 0.3.0 replaced

A model that had written neither change reviewed the tests that [the seal](spark-seal.md#replaced-tests) and [the spill replay](spark-spill-replay.md#replaced-tests) replaced or deleted.
It compared the old and new test sources; of `EmbeddedResultIT` and `ConcurrentRollbackIT` it read only the test names. The questions: does each replacement require the right answer or the explicit error, as strictly as before, and has any behaviour lost its only test?

## Verdict

No replacement accepts a wrong answer. Four points were weaker, and are restored:

| Weakness | Now |
|---|---|
| `assertFailsAsNondeterministic` searched the whole stack trace, where the old tests searched the message that a user sees. | It searches the message. |
| The journal named `SealIT.keepsCacheAndCheckpointOfALostShuffle` for a cache behind a second shuffle, but it had no second shuffle. No test had maps that read only a cache. | It has one, and `keepsIntactShuffleThatHasReadALostOne` is new. |
| `RandomLossIT` accepts the error for any action, as long as most succeed. A seal that sometimes refused equal records would pass. | `neverRefusesDeterministicMaps` runs the same faults with one content. |
| The deleted tests also showed that subqueries, reused exchanges and sampled sort bounds get through a loss. Deterministic jobs still must. `SpillReplayIT` runs one task at a time, and none of its maps moves to the fallback. | `DeterministicJobsIT` runs 13 jobs, three at a time in little memory, through a loss and then through a move to the built-in shuffle. |

## Accepted as they are

| Change | Reason |
|---|---|
| Tests that accepted new content now require the error (`RecomputationIT`, `ServerFailureIT`, `CoordinatorOutageIT`, `AdaptivePlanIT`, PySpark) | Each has one allowed outcome, where several old ones allowed two. `SealIT` checks that the advice in the error works. |
| The tests of single operators are deleted | The map fails before any reader runs, and no code depends on the operator. The one check that does, `AdaptiveReads`, keeps its test. |
| `DeterministicRecomputationIT` unregisters outputs instead of calling `removeShuffle` | Necessary: that call removes the seal, so any content would pass. |
| `FallbackLossIT`'s records no longer hold the executor's directory | Such records are irreproducible, and the test is about stage attempts. It still requires one map on each executor and deletes all their files. |
| `TaskLog.attach` drains the listener bus | It excludes only events from before the call, which the tests never meant to count. |
| The expected failure `acceptsFloatingPointSumsThatSpilledAtOtherPoints` is deleted | Its map took memory only when recomputed, so it was not deterministic. `SpillReplayIT` has the same aggregation under pressure from other tasks, and allows no retry. |

## The seven reproduction cases

`union-after-loss`, `cached-by-failed-task`, `consumer-of-cache`, `cache-of-later-stage`, `local-iterator`, `python-bytes` and `fallback-without-digest` changed from a right answer to the explicit error. **The review accepts all seven.** It did not run them again.

Each loses a complete shuffle with unseeded random keys, and exists to show that no result mixes two contents. The error keeps that. They also required a rerun of the same RDD to succeed. That promise is withdrawn, and the changelog's upgrade steps say so.
It is a real cost: these jobs need a new RDD, and in `fallback-without-digest` one lost executor suffices.

## What testing then found

No wrong answer, but [two deadlocks and a killed task that kept waiting](spark-spill-replay.md#deadlocks-of-the-reservation), and [two races that failed a random shuffle without a loss](spark-seal.md#without-a-loss-nothing-may-fail). All are fixed.

One run each on Spark 3.5.9 and 4.3.0 found nothing with two executor processes: off-heap replays of concurrent maps, empty maps, a shuffle without maps, and repeated actions with Spark 4's file cleanup. Real speculation was not tried.
