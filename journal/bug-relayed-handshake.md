# An admin could gain the cluster role by relaying a handshake

**Found by** an independent tester (a model), with `guards/admin-reads-shuffle-data`. The admin added its own port as a coordinator, passed a server's challenge to the leader
and the leader's proof to the server, and read an application's blocks.

**Cause.** The proof did not say for which listener it was made.

**Fix.** Between coordinators, the connecting end appends the listener's address to its nonce. Servers refuse such a nonce, and coordinators refuse another address than their own.
A new field would not do: the relay could strip it, and a listener must accept its absence from older versions. Every version includes the whole nonce in the proof.
The challenge must have exactly 16 bytes, because the proof covers the concatenation of both nonces.

Other connections are not bound. Only holders of the cluster key can register a server's address, and clients reach coordinators under aliases.

**Test.** `SessionLimitTest.refusesAHandshakeThatNamesAnotherListener`.

**Cost.** None: coordinators already had to use each other's advertised addresses. The hole stays open until every node runs 0.2.1.
