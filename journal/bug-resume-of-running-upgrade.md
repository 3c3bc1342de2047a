# `resume` ignored its wave limit while the upgrade ran

**Found.** An independent tester, a model, by reading. It was shown in a unit test, and not on real processes.

**Cause.** `resume` of a running upgrade did nothing, so that a retry of the request is harmless. `--max-waves` then succeeded without a limit, and a plain `resume` during the canary left it in place.

**Fix.** The request sets, lowers or removes the limit. It never raises one, so a retry stays harmless.

**Test.** `UpgradeTest.resumeChangesTheWaveLimitOfARunningUpgrade`.

**Cost.** None.
