# Nodes refused Ed25519 and RSA-PSS keys

**Found by** an independent tester (a model). The manual asks only for an unencrypted PKCS #8 key, but a node with an Ed25519 or RSA-PSS key did not start.

**Cause.** Netty's PEM reader tries RSA, DSA and EC keys only, and its BoringSSL provider selects only RSA and EC certificates.

**Fix.** Faro already parsed the key to [check it against the certificate](bug-unusable-certificate.md), and now passes that key to Netty. A listener with another key type uses the JDK's provider.
So do outgoing connections, at once if a host certificate in their files has such a key, and otherwise [after one refusal](bug-p521-node-keys.md).

**What failed on the way.** The check signed an empty message, whose EdDSA signature JDK 17 does not verify. It now signs the public key.
I also assumed that an authority's key does not matter. A tester of the fix (a model) showed that a BoringSSL client refuses a chain that is signed with Ed25519, as in 0.2.0. An EdDSA key in the trust file now selects the JDK's provider too, and so does that refusal, for an intermediate authority.

**Tests.** `TlsTest.connectsToANodeWithAnyKeyType`, `connectsToANodeWhoseAuthorityHasAnotherKeyType` and `connectsAfterOneRefusalIfOnlyTheNodeHasAKeyThatBoringSslLacks`.

**Cost.** These keys get the JDK's provider, which is slow in a new JVM. Nodes of 0.2.0 refuse them, so replace them before a rollback. Clients of 0.2.0 need `-Dio.netty.handler.ssl.noOpenSsl=true` for them.
