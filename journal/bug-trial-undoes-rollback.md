# Three crashes undid a rollback or finalize

**Found.** An independent tester, a model, on real processes of `5005d26`: three SIGKILLs within 2 minutes of a rollback or `finalize` started the version that the operator had just ruled out.

**Cause.** The supervisor treats every change of version as a trial, and knows nothing of the plan.

**Fix.** A version that has served is abandoned only if the coordinators answer that it is not the finalized one. Whether it has served is in the file `served-version`, so a reboot does not forget it. Never abandoning such a version was rejected: one that crashes a second after it is ready cannot receive a rollback order.

A second tester, a model, broke the first version: its request timed out after 2 s, before the client had given up a silent first coordinator. The timeout now allows for a silent minority.

**Test.** `UpgradeIT.crashesUndoAnUpgradeButNeitherARollbackNorFinalize`, `VersionSelectorTest`.

**Cost.** One request after the third crash. Without an answer the version stays, so a sole coordinator that serves and then keeps crashing needs `target-version` by hand. Supervisors get the fix only when their service restarts.
