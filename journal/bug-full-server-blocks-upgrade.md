# A server with full disks paused every upgrade and rollback

**Found.** An independent tester, a model, on real processes of `5005d26`: the server restarted and passed its probe, but its wave waited for `restart-timeout` and paused, again after each `resume`.

**Cause.** Verification required the server to take writes, and excused only a decommission.

**Fix.** It also excuses full disks, which a restart neither causes nor cures. A server without a working disk still fails.

**Test.** `UpgradeTest.serverWithFullDisksDoesNotPauseTheUpgrade`.

**Cost.** None. A server of 0.1.0 does not report why it refuses writes, so a full one still pauses a rollback to that version.
