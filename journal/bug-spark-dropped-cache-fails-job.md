# Dropping a stale cache fails another job's map stage

**Closed in 0.3.0** by [the seal](spark-seal.md). The rest describes 0.2.1.

**Found by** a model that compared the manual with that of 0.2.0, which said that a map stage that uses dropped partitions runs again.

**How it shows.** One job's maps are running over a cache of a random shuffle. A loss changes that shuffle, and another job then uses the cache. The first job fails with "Shuffle N is nondeterministic". No answer is wrong.

**Cause.** Any running task can put old records back into the cache, so the [rollback](bug-spark-rollback-lineage.md) ends every stage that uses it before it drops the partitions. `CachedRdds` does that by aborting the stage.

**Open, and no fix was tried.** A map stage could be killed and submitted again instead. That is a new path in the rollback, in which each mistake has been a wrong answer, and no time was left to test one.

**Test.** `ConcurrentRollbackIT.rerunsMapsOfAnotherJobWhoseCacheIsDropped` is expected to fail.
