# A new supervisor looped on the node of a killed one

**Found.** An independent tester, a model, on real processes of `5005d26`: after SIGKILL of a supervisor, its successor failed to start a node three times, gave up the new version, and left the old process running at SIGTERM. A node that was removed on trial was also started again.

**Cause.** The supervisor knew only its own child, whose start failed on the orphan's `node.pid` lock. It also counted every nonzero exit on trial as a failure of the version.

**Fix.** Before each start, the supervisor waits for the owner of `node.pid`, and forwards a stop to it. Exit code 3 is checked first.

**Test.** `SupervisorTest.takesOverTheNodeOfAKilledSupervisor`, `doesNotRestartNodeThatIsRemovedOnTrial`.

**Cost.** An orphan's exit code is unknown, and its exit is noticed up to 250 ms late.
