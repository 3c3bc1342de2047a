# `recover` left a server in maintenance without a lock

**Found by** an independent tester (a model), with `coordinator/recover-keeps-maintenance-status`. The server kept serving, and was not listed as active again.

**Cause.** A server's status is derived from its lock when its record is written. `recover` dropped the locks and wrote no server record.

**Fix.** Each new leader derives the status of the servers in maintenance again. That also repairs a cluster that an earlier version recovered.

**Test.** `RolledBackLogTest.serverWhoseLockARecoveryDropsIsActive`.

**Cost.** None.
