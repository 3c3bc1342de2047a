# A boot during a rollback made the rejected version the stable one

**Found.** A tester, a model, named it as a lead from reading. A unit test confirmed it. It came with `1061147`, and is in no release.

**Cause.** A supervisor that starts during a trial asks the coordinators for its version, and wrote the answer to `target-version`. That file otherwise comes from the version on trial, so it confirmed the trial. Three failed starts of the earlier version then started the rejected one.

**Fix.** An answer that names the stable version ends the trial instead.

**Test.** `VersionSelectorTest.rollbackThatReachesABootingHostDoesNotConfirmTheRejectedVersion`, which fails without the fix.

**Cost.** Nothing.
