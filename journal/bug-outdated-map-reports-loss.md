# Intact blocks were reported as lost when every known server had an outdated map

**Found by** an independent tester (a model). The handle's three servers stopped, two others joined and took the blocks, and the three returned while the coordinator was down.
A read threw `DataLossException` after 0.3 s.

**Cause.** The search took "no server has a newer map" as proof that it knew every member. A server answers from its saved map, and a failed request counted as an answer too.

**Fix.** A server reports the age of its last answered heartbeat with the map. A loss needs a map that a leader has confirmed since the read began, which is after every commit of the read.
Recording the map version in the commit was rejected: repair can move blocks to servers that join later.

**Tests.** `LossProofTest.reportsNoLossFromAMapThatNoLeaderHasConfirmed` and `reportsALossOnceALeaderHasConfirmedTheMap`, and `LossEvidenceTest.reportsTheAgeOfItsMap`.

**Cost.** One additive field. A real loss is reported up to a heartbeat and a map refresh later, about 1.5 s. Without a leader it gives `DataUnavailableException` after `read.timeout`,
since the membership cannot be known then. For servers of an earlier version, [the client asks the leader](bug-map-without-age.md).
