# Jobs hung or failed instead of falling back

**Found by** an independent tester (a model).

| Symptom | Cause | Fix |
|---|---|---|
| A barrier stage hung after one task exceeded the quota | After a fetch failure Spark leaves the other tasks running. They waited at the barrier in the slots that the new attempt needed | A new attempt of a barrier stage kills the earlier tasks |
| A query failed when the quota refused a push during a spill | Spark replaces a spill's exception by an out-of-memory error without a cause | The writer keeps the failure, frees its memory, and throws it at the next record |
| A driver that was cut off from the coordinators beyond its lease failed every job on an old shuffle | Only the coordinators could tell it that the application had ended | A task reports a server's refusal, and the driver discards the application's outputs |

**Tests.** `LongLivedApplicationIT.movesBarrierStageWhoseOtherTaskWaits`, `fallsBackWhenTheQuotaRefusesASpill` and `fallsBackWhenOnlyServersKnowThatTheApplicationHasEnded`.

**Cost.** None known.
