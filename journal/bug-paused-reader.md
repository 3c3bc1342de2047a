# A read timed out although a live server had its blocks

**Found by** independent testers (models), with `client/paused-reader` and `leads/repaired-block-ignored`.

**Causes.** The server closes the connection of a paused client. That failure made the whole wait count towards `read.timeout`, including the client's own pause.

Separately, a read ignored a server's listing of a block that this server had once omitted, until every member had answered. With the other holder cut off, that never happened,
even after repair had restored the block.

**Fix.** A gap of over 1 s between two of the read's samples, which are 50 ms apart, is not charged. A waiting search forgets the omissions whenever it repeats its queries.

**Tests.** `PausedClientTest.doesNotCountItsOwnPauseTowardsTheReadTimeout` and `LossProofTest.readsABlockThatRepairRestoresOnTheServerThatOmittedIt`.

**Cost.** A server that lists a block but cannot read it is asked again up to five times a second.
