# `--wait` reported, or undid, another command

**Found.** An independent tester, a model, on real processes of `5005d26`: `upgrade start --wait` exited with 0 after a rollback, and `decommission --wait` undid `--cancel`.

**Cause.** The first polled whichever upgrade was current. The second polled by repeating its change.

**Fix.** Each command sends its change once, and polls by upgrade id or server id. It fails if its operation was replaced or cancelled.

**Test.** `UpgradeIT.waitFailsWhenARollbackReplacesItsUpgrade`, `MaintenanceIT.waitingForADecommissionDoesNotUndoItsCancellation`.

**Cost.** A decommission polls the whole status instead of one server.
