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

**Without a supervisor**, as when Kubernetes restarts a container, no process sets that mark. The boot id decides together with the checkpoint, whose token already differs between a drain and a requested exit.
The next process counts as the restart if the boot id has changed, if the newest checkpoint is that of the locked process's exit, or if the leader heard that exit. Otherwise the lock moves to it.

| Event under the lock | Boot id | Newest checkpoint | Counts |
|---|---|---|---|
| Reboot, or a pod on another node | new | exit | yes |
| Hard reset | new | drain | yes |
| Restarted service, or a replaced pod on the same node | same | exit | yes |
| Crash, also repeatedly | same | drain, or none | no |

Requiring the drain's token as proof of a crash was rejected: a second crash leaves no token, and would count. The last heartbeat alone was rejected too, because it is lost in a failover.

**Limit.** The rule needs a server of 0.3.0 on Linux. It does not apply to a server that was already stopped or dead when it was locked, because a hung pod can only be killed: its next start counts.

**The Helm job** waited for `readyReplicas`, which counts a terminating pod until its probe fails. It now counts ready pods without a deletion timestamp.

**Replaced tests**

- `deadServerThatStillRunsIsNotReportedAsDrained`, an expected failure, became `deadServerThatStillRunsIsLockedOnlyByForce`.
- `expiredLockStartsRepair` renews the lock of a stopped server. The renewal still takes effect, and the test now also requires its error.
- `nextRunDoesNotWaitForAReadOfItsOwnStoppedServer` sets `accept_stopped`, as `run` does.
- `MaintenanceIT` requires the refusal and `--force` where it accepted a warning, and matches two new messages.
- `aCrashUnderTheLockDoesNotCountAsTheHostsReboot`, an expected failure, now sends the supervisor's mark, and also requires the next start to count. Without the mark it is `aCrashWithoutASupervisorDoesNotCountAsTheHostsReboot`, which passes since `FakeServer` sends a boot id and its last exit.

## The exit codes in 0.3.0

| Command | Returns with code 0 when | Exits with code 1 if |
|---|---|---|
| `acquire` | The server's running process has flushed. Repeating the command renews the lock. | The server is dead. Or it has stopped or restarted under the lock, which is renewed nevertheless. |
| `release` | The server serves and has passed the probe. One that still runs returns to service, which cancels the maintenance. | The time to live ends first, and repair starts. Or a disk that worked before the lock is failed, hung or missing, or all were erased while an application has `disk` durability; this also holds after the lock has ended. `--force` ends the lock unchecked. |
| `release --after-restart` | The same, for a later process than the locked one. One that follows a crash without a reboot does not count, and drains too. | The lock ends before the command has seen a restart. |

`faro maintenance run` stops at the first failure and leaves that wave's lock. A repetition starts with that wave, and restarts all named servers again. A server that is stopped at that time is passed to the executable twice, because its next start may be older than the first call. Other commands wait for the lock of a run that is running or was interrupted, until `faro maintenance release`. The executable gets SIGTERM after both `--ttl` and `--timeout`.
