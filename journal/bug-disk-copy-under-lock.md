# A disk copy from a maintenance lock passed as current

**Found by** independent testers (models), with `history/snapshot-under-lock` and `storage/restore-locked-snapshot`. The server resumed, took writes, and later started with the copy. No repair ran.

**Cause.** The checkpoint of a drain named the incarnation, which may drain and resume any number of times.

**Fix.** It names the incarnation plus the number of resumes. Heartbeats report that number, and the server takes writes again only when one was answered. A locked server stays drained
without a leader anyway, so this wait adds no dependency. The coordinator keeps the number inside the recorded registration, which an older leader replaces as a whole.

**What failed on the way.** The token first changed under any leader. A reviewer (a model) showed that a leader of 0.2.0 then paused the rollback of a canary that had been locked.
It now changes only if the leader says that it records the number (`PlannedRestartTest.stopAfterAResumeNames...`, which fails without that).

**Under a leader before 0.2.1,** the checkpoint of a lock names no token, and the exit writes one that does. A copy from the lock then looks like a crash (`EarlierLeaderTest.diskCopyFromALockIsNotCurrent`).
Registering a new incarnation at each resume was rejected: `release --after-restart` would take it for the restart.

**What remains.** A copy from a lock under a leader of 0.2.1 names the incarnation. After a rollback of the coordinators, an earlier leader accepts it as current, because it compares only those two values.
The restored process cannot know its later history, so only that leader's code could refuse it (`diskCopyFromALockOfALaterLeader...`, expected to fail).
A copy from before an unregistered process has [its own fix](bug-copy-on-unregistered-process.md).

**Tests.** `ServerIdentityTest.diskCopyFromAMaintenanceLockStartsARepair` failed before. `plannedRestartAfterAMaintenanceLockStartsNoRepair` guards the normal case.

**Cost.** One round trip and one log entry for each resume. Under an earlier leader, a locked stop writes two checkpoints, and a power cut under the lock starts a repair and fails the verification.
