# Nodes refused Ed25519 and RSA-PSS keys

**Found by** an independent tester (a model). The manual asks only for an unencrypted PKCS #8 key, but a node with an Ed25519 or RSA-PSS key did not start.

**Cause.** Netty's PEM reader tries RSA, DSA and EC keys only, and its BoringSSL provider selects only RSA and EC certificates.

**Fix.** Faro already parsed the key to [check it against the certificate](bug-unusable-certificate.md), and now passes that key to Netty. A listener with another key type uses the JDK's provider.
So do outgoing connections, at once if a host certificate in their files has such a key, and otherwise [after one refusal](bug-p521-node-keys.md).

**What failed on the way.** The check signed an empty message, whose EdDSA signature JDK 17 does not verify. It now signs the public key.
I also assumed that an authority's key does not matter. A tester of the fix (a model) showed that a BoringSSL client refuses a chain that is signed with Ed25519, as in 0.2.0. An EdDSA key in the trust file now selects the JDK's provider too, and so does that refusal, for an intermediate authority.

**Tests.** `TlsTest.connectsToANodeWithAnyKeyType`, `connectsToANodeWhoseAuthorityHasAnotherKeyType` and `connectsAfterOneRefusalIfOnlyTheNodeHasAKeyThatBoringSslLacks`.

**Cost.** These keys get the JDK's provider, which is slow in a new JVM. Nodes of 0.2.0 refuse them, so replace them before a rollback. Clients of 0.2.0 need `-Dio.netty.handler.ssl.noOpenSsl=true` for them.

## The choice of a provider in 0.3.0

On Linux (x86-64 and AArch64), TLS uses the bundled BoringSSL. A process uses the JDK's provider instead, and logs a warning, in these cases:

- The library cannot be loaded, as from a `java.io.tmpdir` that is mounted `noexec`.
- `-Dio.netty.handler.ssl.noOpenSsl=true` is set. For the Spark plugin, the property starts with `io.faro.shaded.io.netty`.
- A node's key is of type RSA-PSS or EdDSA.
- For outgoing connections, the trust file or the node's own certificate has a P-521 or EdDSA key, which BoringSSL cannot verify.
- For outgoing connections, a handshake has failed for lack of an algorithm, as it does if only the nodes' certificates have a P-521, RSA-PSS or EdDSA key, or an intermediate authority has an EdDSA key. That first connection fails, and is retried.

The two providers interoperate.
