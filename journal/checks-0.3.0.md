# Checks of 0.3.0

## Regression cases

164 of the 176 cases of the bugs of 0.2.0 pass at `5aa1eda9`, on Spark 3.5, eight at a time. No case gives a wrong answer. The controls were not run.

| Cases | Result |
|---|---|
| `spark/`: `union-after-loss`, `cached-by-failed-task`, `consumer-of-cache`, `cache-of-later-stage`, `local-iterator`, `python-bytes`, `fallback-without-digest` | They expect a changed shuffle to be accepted, which the [seal](spark-seal.md) refuses. [A review](changed-spark-tests-0.3.0.md) has accepted their replacements. |
| `history/loss-with-server-down`, `coordinator/reboot-with-one-down`, `spark/empty-join-keeps-shuffle`, `leads/spark-rollback-consumed-early`, `scale/restart-after-out-of-memory` | They did not pass at 0.2.1 either. |

`history/unread-corruption`, which failed at 0.2.1, passes. At `d6e8bf3e`, five at a time, the same 164 pass and the same 12 do not.

## Time limits that failed on an overloaded machine

These failed at load averages of about 100 to 150 on 32 cores, without a wrong answer or a failed job. The first two were run once more, unchanged, at `5a6934f9`, with a higher
scheduling priority than the machine's other tests. That points to a lack of CPU time, but no failure was traced.

| Check | Overloaded | With priority |
|---|---|---|
| `.ci/check-compatibility` against `a3c1526` | Eight writes of over 5 s, in the first seconds of two new client processes; seven with the client of 0.2.1 | Passed |
| `faults --seed 34102` | One write waited 6.1 s | 41 faults, no violation |
| `faults --seed 71`; `faults --kinds kill` | One write waited 5.8 s; 13 delays at the first kill | No violation in 41 and 15 faults; see below |

Later, `faults --seed 71 --kinds kill --duration 200s` ran with tracing at a load average of 78, and three jobs waited 5.4 to 6.1 s, again at the first kill. That comes 5 s after every JVM's start,
and slices at all servers took up to 3.7 s in the seconds before it. The other 11 kills had no violation. On 8 cores with priority, the same build's successor had a longest delay of 0.52 s in 15 kills.
Seeds 71 and 34102 then ran side by side on those 8 cores, each with 41 faults and no violation.

## Four late fixes

A model that wrote none of it reviewed these fixes, and tried to break them on real processes. The machine was overloaded, so no time is a benchmark.

| Fix | Tried | Result |
|---|---|---|
| [Restored Spark outputs](spark-output-restoration.md) | Six runs on Spark 3.5 and 4: four concurrent jobs repeat nondeterministic shuffles with speculation, through four outages of one to three servers. Both durabilities; two runs erase a server with `disk` durability. | No wrong answer. Jobs failed during outages. Without an erased server, every shuffle had its first content at the end. With one, two of four shuffles kept failing as nondeterministic. |
| [A copy of a cluster](object-tier-checks.md#a-copy-of-a-cluster) | A copy of the coordinator's and the servers' disks, which overflows. | **The original's reader got the loss error.** That is fixed; the same run now keeps all objects and reads correctly. |
| The same, for leaks, after that fix | A stop of all servers, a crash of a server and the leader, a rolling restart, a dead driver, an erased server, a decommission. | The bucket ended empty each time, within 2 s or at the lease's expiry. |
| [Copies for delayed reads](bug-wait-report.md) | Three open reads through five locks and a rolling restart, with the real 20 minutes. 48 simulations of nine locks, some with silent hosts or an object store. | All data arrived. The `disk` reads waited 105 and 102 s in total, nearly all in their first outage, and the `replicated` one 3 s. |
| [Crashes under a lock](maintenance-proof.md) | SIGTERM, reboot, reset, repeated crashes, an absent leader, erased disks, and 0.2.1 before and after, each with and without a supervisor. A reboot was a restart with another boot id. | As documented, with the exception below. |

**A restart that is not counted.** If a locked server exits while there is no leader, and its next process also ends before it has registered, `release --after-restart` times out. That process has replaced the checkpoint of the exit.

**A hang in Spark.** In a seventh Spark run, two jobs shared a shuffle, and never ended. Its map stage had failed while the other job had skipped it, and later jobs apparently waited for that stage, which had no tasks.
Spark 3.5.5 and 4.1.2 hang after the same sequence without Faro. The six other runs therefore shared no shuffle.

The tests that changed with these fixes are as strict as before. `readsRandomShuffleWhenItsServersReturn` now flushes before its kills, which is right, because both copies in memory are a real loss.
