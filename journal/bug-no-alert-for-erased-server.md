# No alert fired for a server that started with erased disks

**Found by** a model, from the alert's expression.

**Cause.** `FaroServerLostBlocks` used a counter of the store, which knows only of blocks that it has had. An erased store looks like a new one, and its disks are healthy.

**Fix.** The answer to a registration says when empty directories replace those of an earlier process. The server then logs a warning and sets
`faro_server_erased_starts_total` to 1. The alert fires for the first 10 minutes of that value. `increase` would miss it after a longer outage, which leaves no earlier sample.

One erased directory of several is `missing`, which raises `FaroDiskUnhealthy`. A directory that is erased under a running server fails, and was already counted.

**Test.** `EmptyDirectoriesTest.tellsOnlyAReplacementThatItsBlocksAreLost`. On real processes the metric was 0, then 1 after an erasure, and 0 after the next restart.

**Cost.** One additive field. Coordinators before 0.2.1 do not set it.
