# Maintenance commands succeed only on proof

**Problem.** Three commands took missing information for success.

| Case | What was missing | Now |
|---|---|---|
| A repeated `run` met a stopped server that was already starting. That start counted as the restart, and the reboot came during the next domain's wave: both were down for 14 s, with exit code 0. | The exit of a process that ran when the executable was called | The server drains after its start, and the executable is called for it again. `acquire` waits for the next process of a stopped server, and a renewal fails. |
| `acquire` of a dead server | A flush: it may only be cut off | Refused before a lock is taken. `--force` is the way to reboot a dead host. `run` fails for a server that dies during its drain. |
| `release` after the lock's expiry | The disks from before the lock, and a current probe | The server's record keeps its last lock entry. Without one, any failed disk fails the release. A passed probe counts for 10 s. |

**Options for the repeated run**

- Wait until the stopped server is back, and only then call the executable. It never returns if only the executable can start it, as with a hung pod.
- Compare the process's start time with the call. A process can also start between the call and the shutdown.
- Drain the new process, and wait a whole time to live for a late stop. Correct, but it holds a server out of service for up to 20 minutes.
- Call the executable again (chosen). It costs one more restart of such a server.

**A crash under the lock** counted as the restart, so the next domain could go down during the reboot. The host's boot id cannot decide, because a restarted service or a replaced pod keeps it.
The supervisor knows: it marks a process that follows the crash of one that was ready, and the leader moves the lock to that process, which drains too. A script that restarts with SIGKILL now times out.

**Limit.** Without a supervisor of 0.3.0, as when Kubernetes restarts a container, a crash still counts as the restart. So does the first start of a new supervisor after `acquire --force`.

**The Helm job** waited for `readyReplicas`, which counts a terminating pod until its probe fails. It now counts ready pods without a deletion timestamp.

**Replaced tests**

- `deadServerThatStillRunsIsNotReportedAsDrained`, an expected failure, became `deadServerThatStillRunsIsLockedOnlyByForce`.
- `expiredLockStartsRepair` renews the lock of a stopped server. The renewal still takes effect, and the test now also requires its error.
- `nextRunDoesNotWaitForAReadOfItsOwnStoppedServer` sets `accept_stopped`, as `run` does.
- `MaintenanceIT` requires the refusal and `--force` where it accepted a warning, and matches two new messages.
- `aCrashUnderTheLockDoesNotCountAsTheHostsReboot`, an expected failure, now sends the supervisor's mark, and also requires the next start to count. Without the mark it remains as `aCrashWithoutASupervisorDoesNotCountAsTheHostsReboot`.

## The exit codes in 0.3.0

| Command | Returns with code 0 when | Exits with code 1 if |
|---|---|---|
| `acquire` | The server's running process has flushed. Repeating the command renews the lock. | The server is dead. Or it has stopped or restarted under the lock, which is renewed nevertheless. |
| `release` | The server serves and has passed the probe. One that still runs returns to service, which cancels the maintenance. | The time to live ends first, and repair starts. Or a disk that worked before the lock is failed, hung or missing, or all were erased while an application has `disk` durability; this also holds after the lock has ended. `--force` ends the lock unchecked. |
| `release --after-restart` | The same, for a later process than the locked one. One that the supervisor starts after a crash does not count, and drains too. | The lock ends before the command has seen a restart. |

`faro maintenance run` stops at the first failure and leaves that wave's lock. A repetition starts with that wave, and restarts all named servers again. A server that is stopped at that time is passed to the executable twice, because its next start may be older than the first call. Other commands wait for the lock of a run that is running or was interrupted, until `faro maintenance release`. The executable gets SIGTERM after both `--ttl` and `--timeout`.
