# `acquire` succeeded for a server that died before its flush

**Found.** An independent tester, a model, on real processes of `a73963f`: a server that was cut off from the coordinators "may be stopped" after `dead-timeout`, while it took writes and had dirty bytes.

**Cause.** A lock does not wait for the flush of a dead server, so that a dead host can be rebooted. That also applied to a server that died during the command.

**Fix.** The command fails for a server that was not dead at its start. For one that was, it says that no flush is confirmed. `maintenance run` goes on as before: it claims no flush, and waits for a new process.

A server that was dead before the command was accepted until [maintenance-proof.md](maintenance-proof.md).

**Test.** `MaintenanceIT.acquireFailsIfItsServerDiesBeforeTheFlush`, `releaseAwaitsTheRestartOfADeadOrDecommissioningServer`.

**Cost.** One more status request.
