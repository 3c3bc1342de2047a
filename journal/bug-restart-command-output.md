# `maintenance run` waited for a background child

**Found.** An independent tester, a model, on real processes of `5005d26`: the command had exited, and `run` stayed blocked beyond `--timeout`.

**Cause.** It read the output to its end, which a child kept open, and had no limit for the command.

**Fix.** It waits for the exit, for the longer of `--timeout` and `--ttl`, and copies the output on another thread. It also refuses a server name that the command would take for an option.

**Test.** `MaintenanceIT.repeatedRunDrainsAndAwaitsTheCurrentProcess`, `expiredLockIsNotARestart`.

**Cost.** A command that outlasts both limits gets SIGTERM.
