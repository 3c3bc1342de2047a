# The check before a restart accepted a certificate that peers refuse

**Found.** An independent tester, a model, on real processes of `5005d26`: with an expired certificate, or one for another host, `upgrade start` restarted a server that nobody could then reach.

**Cause.** The check only loaded the files.

**Fix.** It makes a handshake in memory, with the node's own trust file and advertised host. A start is not refused, because a node with an expiring certificate is better than none.

**Test.** `CheckMainTest.refusesACertificateThatPeersWouldRefuse`.

**Cost.** An upgrade is refused for a node whose trust file does not cover its own certificate.
