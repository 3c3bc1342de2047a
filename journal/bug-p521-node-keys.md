# Clients could not connect to nodes with P-521 keys

**Found by** the developers (models), and recorded in [transport.md](transport.md). With a P-521 key on the nodes but not in the trust file, a client needed a system property.

**Cause.** BoringSSL offers no signature algorithm for P-521, so the node refuses the handshake. The client selects the JDK's provider when it sees such a key, but it sees only the trust file.

**Fix.** After a `handshake_failure` alert, the process uses the JDK's provider for later outgoing connections, and logs that. Every caller that opens a process's first connection retries.
A forged alert can only select the slower provider, with the same protocol and verification.

**Test.** `TlsTest.connectsAfterOneRefusalIfOnlyTheNodeHasAKeyThatBoringSslLacks`.

**Cost.** One failed connection for each such process.
