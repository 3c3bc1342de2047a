# `release --force` of one server ended the lock of others

**Found.** A tester, a model, named it as a lead from reading. A unit test confirmed it.

**Cause.** Only a release without `--force` checked that it names every server of its lock. Another caller could still be about to stop one of the others, while a second domain got a lock.

**Fix.** The check precedes both kinds of release. `--lock` still ends a whole lock.

**Test.** `MaintenanceLocksTest.forcedReleaseMustNameEveryServerOfItsLock`, which fails without the fix.

**Cost.** A script that forces the release of a lock by one of its several servers gets an error that names the others.
