# A disk copy from a maintenance lock passed as current

**Found by** independent testers (models), with `history/snapshot-under-lock` and `storage/restore-locked-snapshot`. The server resumed, took writes, and later started with the copy. No repair ran.

**Cause.** The checkpoint of a drain named the incarnation, which may drain and resume any number of times.

**Fix.** It names the incarnation plus the number of the drain. Heartbeats report the number of resumes, and the server takes writes again only when one was answered. A locked server stays drained
without a leader anyway, so this wait adds no dependency. The coordinator keeps the number inside the recorded registration, which an older leader replaces as a whole.

**What failed on the way.** The token first changed under any leader. A reviewer (a model) showed that a leader of 0.2.0 then paused the rollback of a canary that had been locked.
It now changes only if the leader says that it records the number (`PlannedRestartTest.stopAfterAResumeNames...`, which fails without that).

**Under a leader before 0.2.1,** the checkpoint of a lock names no token, and the exit writes one that does. A copy from the lock then looks like a crash (`EarlierLeaderTest.diskCopyFromALockIsNotCurrent`).
Registering a new incarnation at each resume was rejected: `release --after-restart` would take it for the restart.

**Across a rollback of the coordinators.** The first drain under a leader of 0.2.1 used to name the plain incarnation, which an earlier leader accepts. That was recorded as unfixable, wrongly: only the exit has to name that value.
Every exit now does, and no drain (`diskCopyFromALockOfALaterLeader...`, which was an expected failure). If such a lock ends under an earlier leader, that one records no resume, and a later leader would accept the copy.
So the token includes the loss count, which every version records, and the server raises it before it takes writes (`resumeRaisesTheLossCount...`, `StopTokenTest`).
Keeping the drain's checkpoint at the exit would save a write, but a restart during a rollback of the coordinators would then count as a crash.

A copy from before an unregistered process has [its own fix](bug-copy-on-unregistered-process.md).

**Tests.** `ServerIdentityTest.diskCopyFromAMaintenanceLockStartsARepair` failed before. `plannedRestartAfterAMaintenanceLockStartsNoRepair` guards the normal case.

**Cost.** One round trip and one log entry for each resume. A locked stop, also in an upgrade, writes two checkpoints. A power cut under the lock starts a repair and fails the verification
if the leader is an earlier one, or if the server has lost blocks since its flush.
