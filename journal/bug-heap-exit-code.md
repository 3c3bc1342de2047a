# An exhausted heap ended supervision

**Found.** An independent tester, a model, on real processes of `5005d26`: after an `OutOfMemoryError`, neither the supervisor nor systemd started the node again.

**Cause.** `-XX:+ExitOnOutOfMemoryError` exits with 3, which is also the code of a removed node.

**Fix.** `-XX:+CrashOnOutOfMemoryError` without a core dump exits with 1. Removal keeps its code, which running supervisors and installed units know. `-XX:+SuppressFatalErrorMessage` would also hide the report of a native crash, so the report goes to standard error instead.

**Test.** `SupervisorTest.restartsNodeAfterOutOfMemoryError`.

**The tester's case now exits with 2.** `scale/restart-after-out-of-memory` fills the heap with small commits, and the [heap budget](bug-metadata-heap.md) refuses them first:
its client gets the quota error after 12,573 commits, and the server keeps running. The fix was shown in another way on real processes: `faro disk add` of a directory with 293,000 runs, on a
supervised server with a heap of 40 MiB. Version 0.2.0 exited with 3, and its supervisor ended. This version exited with 1, and served again 3 s later.

**Cost.** The log gets the JVM's error report. A node that is rolled back to 0.2.0 uses that version's options, and so has the bug again.
