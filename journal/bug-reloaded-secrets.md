# A reload took a certificate without its key, and missed a replaced credential

**Found by** an independent tester (a model), with `guards/mismatched-certificate-is-loaded` and `key-rotation-fails-running-command`.

**Causes.** The TLS provider builds a context from a certificate and an unrelated key, so a renewal in two steps failed every handshake between the steps.

`ReloadingValue` checked its files only after a call of `get`, and that call returned the old value. A command that had kept one connection through a key rotation
therefore reconnected with the removed credential.

**Fix.** `TlsIdentity` signs with the key and verifies with the certificate before the pair is used. `ReloadingValue` checks once a second for as long as it is reachable,
which also removed two timers that only called `get`. A credential supplier that throws now fails the connection; before, it hung a registration.

**Tests.** `TlsTest.refusesTheKeyOfAnotherCertificate`, `ReloadingValueTest.followsTheFileWhileNobodyAsksForTheValue` and `SessionLimitTest.reportsACredentialSupplierThatThrows`.

**Cost.** An idle command or Spark driver reads its credential file once a second.
