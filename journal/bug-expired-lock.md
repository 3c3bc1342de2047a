# An expired lock counted as a finished maintenance

**Found.** An independent tester, a model, on real processes of `5005d26`: `release` exited with 0 for a server that was still down, and `run` listed servers as restarted that had never exited.

**Cause.** A lock that did not exist counted as released, and a server that resumed after the expiry counted as restarted.

**Fix.** Without a lock, `release` verifies the named servers, and fails for a dead one. A wait for a restart fails when the lock ends before another incarnation registers.

A second tester, a model, showed that a polling `release` acted on the lock of the server's next holder. A repeated request now concerns only a lock that is already releasing.

**Test.** `MaintenanceLocksTest.expiredLockDoesNotCountAsReleased`, `MaintenanceIT.expiredLockIsNotARestart`.

**Cost.** `release --lock` and `release --after-restart` exit with 1 if the lock had ended before they started. A leader of 0.2.0 still answers "released" if the lock expires during the verification.
