# An exhausted heap ended supervision

**Found.** An independent tester, a model, on real processes of `5005d26`: after an `OutOfMemoryError`, neither the supervisor nor systemd started the node again.

**Cause.** `-XX:+ExitOnOutOfMemoryError` exits with 3, which is also the code of a removed node.

**Fix.** `-XX:+CrashOnOutOfMemoryError` without a core dump exits with 1. Removal keeps its code, which running supervisors and installed units know. `-XX:+SuppressFatalErrorMessage` would also hide the report of a native crash, so the report goes to standard error instead.

**Test.** `SupervisorTest.restartsNodeAfterOutOfMemoryError`.

**Cost.** The log gets the JVM's error report. A node that is rolled back to 0.2.0 uses that version's options, and so has the bug again.
