# A join with an empty side reported errors of its other side

**Found by** an independent tester (a model). Without any fault, such a join failed with `DIVIDE_BY_ZERO`, where the built-in shuffle and 0.2.0 return no rows (P118).

**Cause.** The plugin had [excluded](bug-spark-adaptive-row-counts.md) `AQEPropagateEmptyRelation`, because a removed join is wrong once its empty side would have rows.

**Fix.** The [SQL extension](bug-spark-replaced-rules.md) applies Spark's rule itself. The new plan embeds the fact that a stage is empty, so the shuffles below that stage are first marked, like those of a broadcast.
An empty exchange that the plan reuses may be recomputed before any stage has pinned it, so its first record also counts as a change; no test forces that order.
The rule is skipped in two cases, in which such an error can still appear:

- A shuffle below the empty stage has already changed, so the row count may be outdated.
- The plan has a semi or anti join without a condition over a side that is not broadcast. Spark would also use the fact that this side has rows, which no mark covers. It shows without a fault if the join with the empty side is that right side, and its condition uses the failing value. The built-in shuffle of 3.5.5 and 4.1.2 answers the same queries.

**What failed.** A tester (a model) started two applications from one builder of Spark 3.5. The first one's rule found none of the second one's shuffles, and removed a join without a mark.
Each rule now acts only in the application that has injected it.

**Tests.** `AdaptivePlanIT.skipsErrorsOfAJoinWithAnEmptySide` and `failsPlanWhoseRemovedSideIsNoLongerEmpty`.
Each of the two cases has an expected failure, `skipsErrorsOfAJoinWithAnEmptySideAfterAChange` and `skipsErrorsOfAJoinWithAnEmptySideBelowASemiJoin`, with a twin for an anti join. The second has a control without the digest.

**Changed test.** `keepsJoinWithAnEmptySide` required a right rerun of the same Dataset after the change. That contradicts P118: a plan that skips the errors has no join left to run. The rerun now fails with an error,
as do new queries on that shuffle; in 0.2.0 the rerun was wrong. The old assertions remain for a user who excludes the rule (`keepsJoinWithAnEmptySideIfTheUserExcludesTheRule`).

**Cost.** After a loss that changes a shuffle below a removed empty stage, jobs are refused as after a broadcast.
