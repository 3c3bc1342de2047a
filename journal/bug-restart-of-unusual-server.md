# Maintenance misjudged dead and decommissioning servers

**Found.** An independent tester, a model, on real processes of `5005d26`: `maintenance run` aborted at a server that had died before its wave, and `release --after-restart` never returned for one that was decommissioning.

**Cause.** The status "dead" was taken for an expired lock, and the phase "serving" for a restart.

**Fix.** The lock's status lists the servers that have a later incarnation, and the wait fails only when the lock is gone. `run` checks each wave for dead and decommissioning servers when its turn comes.

**Test.** `MaintenanceIT.releaseAwaitsTheRestartOfADeadOrDecommissioningServer`.

**Cost.** One additive field, and one status request for each wave.
