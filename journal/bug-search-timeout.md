# `findMissingAttempts` named intact attempts

**Found by** an independent tester (a model), with `client/search-during-restart`: one server was in a planned stop, and the others held every block.

**Cause.** The first unavailable server started the timer, and its expiry named every stream that was not located yet, although available servers were still sending their indexes.

**Fix.** The expiry only ends the retries. The search completes when no request or deciding probe is pending and no available server is left to ask.
After the expiry, a server's next failure is its last, which bounds the search. A tester of the fix (a model) pointed out that a pause of the client also ends its connections,
so a connection may fail three times.

**Tests.** `LossProofTest.theTimeoutOfASearchDoesNotCutOffAnAvailableServer`, and `aSearchEndsAlthoughTheAvailableServersNeverAnswer` for the bound.

**Cost.** A connected server that never answers extends a search by its request timeout, and not only by the search's timeout.
