# The rerun before a stage's last attempt changed intact shuffles

**Found by** a reviewer (a model), as a suspicion, which a test confirmed. With `spark.faro.digest=false`, a stage read three corrupt maps of one shuffle and an intact random shuffle.
It succeeded with missing and repeated ids. With the digest, it recomputed intact maps where 0.2.0 had not (P125).

**Cause.** After three losses, the driver [unregistered all maps](bug-spark-corrupt-maps.md) of all the stage's shuffles, although the fourth attempt might have succeeded.

**Fix.** All of Spark's attempts now recompute only lost maps, as in 0.2.0. At the start of the last one, the plugin removes one failure from the stage's count. If that attempt also finds a loss, where 0.2.0 aborted,
all maps run again for one more attempt. Without the digest, only the maps of the shuffle with that loss do, so a shuffle without a loss never changes.

**Rejected.** Forgiving every attempt that finds a new corrupt map needs no full rerun, but can take as many attempts as there are maps.

**Test.** `LossSearchIT.keepsIntactMapsWhileAttemptsFindCorruptOnes`.

**Cost.** A stage with losses can take one attempt more than `spark.stage.maxConsecutiveAttempts`, unless that is below 3. Without the digest, many corrupt maps in each of two inputs can still abort it.
