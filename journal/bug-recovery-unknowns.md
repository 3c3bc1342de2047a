# A recovery presented guesses as facts

**Found by** an independent tester (a model), who followed the runbooks on real processes.

**How it showed.** A `(recovered)` application had the time of its adoption as its start. The key rotation waits for the applications that started before the new key, so it
removed the key of this one and failed its job. It also counted as `replicated`, so upgrades did not space their waves for it.
And `recover` said that every other coordinator rejoins, but one that was added after the backup waited forever.

**Cause.** `Applications.findOrAdopt` stored the current time and the default durability. The recovered group has the members of the backup, which nothing printed.

**Fix.** An adopted application has no start time, which the commands show as `unknown`, and counts as one with `disk` durability. `recover` prints the members.
The id gives a lower bound of the start, but not if the leader's clock was behind its log.

**Tests.** `RolledBackLogTest.adoptedApplicationHasNoStartTimeAndSpacesWaves`, which fails without the fix, and `CoordinatorGroupIT.logWithoutAConfigurationCanStillBeRecovered`.

**Cost.** Waves are spaced while a recovered application runs.
