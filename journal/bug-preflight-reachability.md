# The preflight accepted a configuration that cut a server off

**Problem.** Valid `tls.*` options on the servers alone passed the check, and the first wave never returned. The check read files, and compared nothing with the cluster.

**Decision.** Use the configuration instead of comparing options: the checking version calls the coordinators with it. That covers TLS in both directions, a wrong authority, another cluster key and wrong addresses, and needs no rule for a future option.

Incoming connections cannot be tried, because the running process holds the port and firewalls block others. So the certificate is also checked under the trust file that the node started with, and a changed `listen-address` is bound once.

**Not covered.** A changed `advertised-address` that peers cannot route to.

**Cost.** One small call for each node. A refusal takes 6 s and more, because the client retries until its timeout.

**Test.** `PreflightIT`, `CheckMainTest`.
