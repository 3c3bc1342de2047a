# A map straggler kept idle executors alive

**Found by** an independent tester (a model), with `production/idle-executors`.

**Cause.** Fallback needs Spark's shuffle tracking, which keeps every executor that has run a map. The plugin reported a shuffle in Faro as removed, but at most once a second, because each report visits every executor.
A map that ended within that second stayed tracked until the next one ended. By the code, one that ended after its stage, as a speculative attempt can, stayed until the shuffle was collected.

**Fix.** `ExecutorReleaser` listens on the monitor's own thread, and removes the shuffle from the one executor whose task has ended. That takes constant time, so it needs neither an interval nor a timer.
It also leaves the monitor's list of active shuffles alone, which a later fallback needs.

**Test.** `ExecutorSettingsIT.mapStragglerKeepsNoOtherExecutor`. `AbsentClusterIT` checks that an executor with built-in files stays.

**Cost.** It reads two private fields of Spark's `ExecutorMonitor`, which are the same in 3.5.9 and 4.3.0.
