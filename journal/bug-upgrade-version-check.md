# An upgrade ignored a fallback, and skipped a replaced server

**Found.** An independent tester, a model, on real processes of `5005d26`: later waves ran after the first server had fallen back, and a server that joined under the name of a removed one kept the old version.

**Cause.** Versions were compared only after the last wave, and steps were matched by name.

**Fix.** Each restart first compares the version of every server. Steps are matched by server id.

**Test.** `UpgradeVersionsTest.noWaveStartsAfterAServerHasReturnedToThePreviousVersion`, `serverThatJoinsUnderTheNameOfARemovedOneIsUpgraded`.

**Cost.** One pass over the servers between waves.
