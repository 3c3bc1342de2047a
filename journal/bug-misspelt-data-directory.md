# A misspelt data directory passed the check before an upgrade

**Found.** An independent tester, a model, saw it once on `5005d26`: the server failed only after its restart.

**Cause.** The check did not look at the directories, because the absent directory of a dead disk must not block an upgrade.

**Fix.** The running node compares the configuration with the one that it started with. Each directory that is new must exist. Nodes before 0.2.1 do not check this.

The first version selected its entry by the lower-case key, so `DATA-DIRS` blocked every upgrade. Two testers, both models, found that. `Configuration.parseKnown` now does the selection.

**Test.** `UpgradeIT.refusesBeforeAnyDrainWhatAHostCouldNotStart`.

**Cost.** None.
