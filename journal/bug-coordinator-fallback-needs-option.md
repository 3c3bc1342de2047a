# A coordinator without the option `coordinators` never left a crashing version

**Found.** An independent tester, a model, on real processes of `3e94727`: its supervisor could not ask for consent, and kept the version on trial. It came with [the fix of another bug](bug-trial-undoes-rollback.md), and is in no release.

**Cause.** The supervisor took the addresses from an option that only `coordinator init` needs.

**Fix.** It reads the current members from the Raft directory.

**Test.** `UpgradeIT.crashesUndoTheUpgradeOfACoordinatorThatDoesNotListItsPeers`.

**Cost.** Nothing.
