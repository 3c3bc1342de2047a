# A disk copy from a maintenance lock passed as current

**Found by** independent testers (models), with `history/snapshot-under-lock` and `storage/restore-locked-snapshot`. The server resumed, took writes, and later started with the copy. No repair ran.

**Cause.** The checkpoint of a drain named the incarnation, which may drain and resume any number of times.

**Fix.** It names the incarnation plus the number of resumes. Heartbeats report that number, and the server takes writes again only when one was answered. A locked server stays drained
without a leader anyway, so this wait adds no dependency. The coordinator keeps the number inside the recorded registration, which an older leader replaces as a whole.

**What failed on the way.** The token first changed under any leader. A reviewer (a model) showed that a leader of 0.2.0 then paused the rollback of a canary that had been locked.
It now changes only if the leader says that it records the number (`PlannedRestartTest.stopAfterAResumeNames...`).

**What remains.** Under a leader before 0.2.1 the bug is unchanged. A copy from a planned stop passes as current if the next process never reached a leader, took writes, and was then restored from that copy
(`diskCopyFromBeforeAnUnregisteredProcessStartsARepair`, expected to fail).

**Tests.** `ServerIdentityTest.diskCopyFromAMaintenanceLockStartsARepair` failed before. `plannedRestartAfterAMaintenanceLockStartsNoRepair` guards the normal case.

**Cost.** One round trip and one log entry for each resume. 
