# A coordinator did not rejoin under a leader that it had never known

**Found by** an independent tester (a model), with `coordinator/member-returns-after-address-change`.

**Cause.** A restarted coordinator polls the members in its own log, and learns the current ones only from a leader's answer. If the leader had joined in its absence, it never asked the leader.
Its vote gate then waited forever for a member that had been removed.

**Fix.** A coordinator that knows no leader also polls the coordinators that poll it. The leader polls every member, so this works when all others were replaced, and under a leader of 0.1.0 or 0.2.0.

**Test.** `CoordinatorGroupIT.absentCoordinatorRejoinsUnderALeaderThatWasAddedMeanwhile`.

**Cost.** None.
