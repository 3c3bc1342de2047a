# Tests that depended on timing

## Problem

A build that had passed on one machine failed three Spark tests on another. A model that wrote none of them reproduced the failures by forcing their interleavings.

| Test | Cause | At fault |
|---|---|---|
| `FallbackLossIT.survivesMoreLostExecutorsInTwoInputs` | The [probe for lost files](bug-spark-fallback-losses.md) could select a recomputed map, depending on where Spark ran it. | The product. The test is unchanged. |
| `DiagnosisIT` | A server refused a map before the driver's lease showed the excess. The fallback's reason was then the exception's `toString`, with its class name. | Both. The reason is now the message, which `LongLivedApplicationIT.movesShuffleThatExceedsTheQuota` checks on that path. |
| `LossSearchIT.readsOutputThatHasReplacedALostOne` | The test registered a superseded attempt again, which Spark never does. If the [cleaner](attempt-deletion.md) ran meanwhile, it took the intact attempt for superseded, and deleted it 2 s later. Two pauses of 2.1 s gave the same failure on Spark 3.5 and 4. | The test |

## Replaced tests

| Test | Change | Strictness |
|---|---|---|
| `DiagnosisIT` | The reason may start with the refused attempt and its server, but with nothing else. The shuffle that falls back has one map, because the first of two could finish before the refusal and count as a fifth recomputed map. | The same markup must appear as text on both paths. |
| `LossSearchIT.readsOutputThatHasReplacedALostOne` | The lost status names an attempt of another shuffle, so the cleaner has no candidates. No earlier job fails, so none of its tasks can end late and be counted. | Stricter: exactly one failed attempt instead of at most one, and no recomputed map. It fails if a report does not invalidate the cached statuses. |

## Restored tests

Three earlier changes had relaxed a check. None of the restored checks found a fault in the product.

| Test | Relaxed to | Now |
|---|---|---|
| The simulation's count of copies | Eight shuffles, above 100 servers and in `--fleet-upgrade` | All shuffles. It had opened a connection for each server and shuffle, one after another, while the simulated jobs ran. It now asks all servers at once, each on one connection. Jobs and repair thus also have less time to hide a missing copy. |
| `HandoverIT` | `dead-timeout=5m` | The default. The predecessor may send a heartbeat every 3 s while the successor is paused and not ready. A new test covers a predecessor that is declared dead. |
| `ReadBurstTest` | 5 s counted in disk bytes | 5 s of simulated time, in which an idle disk counts too. The disk serves its transfers one after another. The write takes 4.11 s, and 5.31 s with half of the disk instead of two thirds; real threads had needed 5.4 s for that. |

**The cause in `HandoverIT`** was as inferred. On one core beside nine busy loops, the old test timed out waiting for the release. Its logs show a successor that started for about 19 s, and
a leader that declared the paused predecessor dead and completed the upgrade without it, as documented. With four busy loops it still passed. The new test passes with nine.

**The whole count on new seeds,** on busy cores:

| Run | Seeds | Blocks counted | Violations |
|---|---|---|---|
| 400 servers, random faults | 940001 and 940002, in about 2 minutes | 207,345 | 0 |
| The same | 942001 and 942002 | Stopped unfinished after 5 minutes; the cause was not traced | Unknown |
| 400 servers, `--fleet-upgrade` | 941001 and 941002, in about 18 minutes | 147,006 | 0 |
| Random sizes | 943001 to 943300 | 701,073 | 0 |

The two upgrades took 56 and 247 s of simulated time, and together filled a heap of 6 GB. The slower one was not traced.

## Other tests

At load averages of 50 to 250 on 24 cores, one run of all Spark integration tests and one of eight classes of the command's had no failure. These assertions still depend on speed, and are unchanged:

| Test | Dependence |
|---|---|
| `AttemptDeletionIT` of Spark, `StatusPageIT.showsTenantsWithMarkupInTheirNamesAsText` | Their byte counts leave little room for hedged pushes. |
| `LossSearchIT.searchesTheLossesOfMoreJobsThanThreadsTogether` | Twelve jobs must end within 2 s of each other. |
| `LongLivedApplicationIT` | The driver must renew a lease of 5 s. |
| `ScenarioIT.noisyNeighborAndItsVictimReadFromTheDisks` | It needs 1 MB/s in a run of 2 s. |

Three more tests failed once each:

- The end-to-end `AttemptDeletionIT` stayed at 1.125 times the live bytes, against a limit of 1.1. That excess is one group's live bytes, which fits a kill between a [rewrite](attempt-deletion.md) and its checkpoint,
  or a surplus copy from the repair after that kill. Eight further runs passed, with no hedged push. The cause was not found, and the test is unchanged.
- Storage's `AttemptDeletionTest.freesFullDisks` found a fault of the product, and is unchanged. Rewrites could use the compactor's part of the reserve, after which no segment could be emptied.
  They now stop where flushes do. With a timeout of 4 s, 11 of 210 repetitions failed before, and none of 280 after.
  If planned stops have taken every disk below half of its reserve, rewrites wait for other deletions.
- `BufferHandoffTest.ignoresABufferWhoseProcessStillRuns` could write its checkpoint in the same kernel tick as the buffer file, so that the reaper waited for its timeout. It now waits for the next tick,
  as its neighbor did, with the same assertions. 60 repetitions passed, and a model that did not write it found it as strict.

## Review

A model that wrote none of them read the changes to `DiagnosisIT`, `LossSearchIT`, `HandoverIT`, `ReadBurstTest`, `ResponseQueueTest` and `MonitoringIT`, and found each as strict as before.
`ArchitectureTest` exempts only the package `client.engine`, whose code came from the Spark plugin, to which the rule did not apply.
