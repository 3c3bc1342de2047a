# Disk commands failed if only the servers had a P-521 or Ed25519 key

**Found.** An independent tester, a model, on real processes of `3e94727`: `faro disk drain` and `disk add` always exited with 4.

**Cause.** A client selects the JDK's TLS provider after a failed handshake. These commands connected once, each in a new JVM.

**Fix.** They connect a second time. The request is still sent once.

**Test.** `AdminClientTest.reachesAServerWhoseKeyNeedsTheOtherTlsProvider`.

**Cost.** A command reports an unreachable node after two connection attempts.
