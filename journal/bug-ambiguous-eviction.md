# `app evict` deleted the wrong application

**Found by** an independent tester (a model), with `guards/evict-ambiguous-engine-id`. Two running applications had one engine id, as after a YARN retry, and the command ended the older one.

**Cause.** The look-up returned the first match, although clients choose that id.

**Fix.** If several running applications have the engine id, `app evict` and `app show` fail and list Faro's ids. A running application still precedes ended ones.

**Test.** `ApplicationIdentityTest.engineIdOfSeveralRunningApplicationsEvictsNone`.

**Cost.** None.
