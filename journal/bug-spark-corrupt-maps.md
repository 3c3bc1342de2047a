# Corrupt blocks used up a stage's attempts

**Found by** a model that read the loss search. With `disk` durability and a corrupt block in each of eight maps, the job aborted after four stage attempts.

**Cause.** The search reads only indexes. Each attempt's first reducer found one corrupt block, so each attempt recomputed one map.

**Fix.** When losses have failed all but one of a stage's allowed attempts, the driver unregisters all maps of that stage's shuffles. A search that fetched every block
would find them in one attempt, but would move the whole shuffle through the driver.

**Test.** `LossSearchIT.recomputesAllMapsWhenEachAttemptFindsAnotherCorruptOne`.

**Cost.** Three separate losses under one stage also recomputed intact maps, until [that moved to an extra attempt](bug-spark-last-attempt.md).

The search's last request now also ends at its limit of 60 s, which [waiting for available servers](bug-search-timeout.md) had removed. No test waits that long.
