# The Raft log yielded application tokens

**Found by** an independent tester (a model), with `guards/raft-log-gives-application-token`. A local user with the `client` credential ended another application.

**Cause.** A registration that repeats a request id gets that application's token. The log held the ids, and its files were world-readable.

**Fix.** The log holds only the id's SHA-256, so a backup yields no token either. The Raft directory gets mode 0700 at each start, which covers the entries of earlier versions.

**Tests.** `ApplicationIdentityTest` and `DamagedStorageTest.otherUsersCannotReadTheLog`.

**Cost.** One additive field. If a leader of 0.2.0 gets the retry of a registration that this version committed, it registers a second application, and the unused one expires.
