# A short search named intact attempts after all servers of its handle had left

**Found by** an independent tester (a model). With a timeout under 0.5 s, `findMissingAttempts` named every attempt, although all current members were up.

**Cause.** The search ended when only unavailable servers were left to ask. The client asks the coordinators for a newer map only at its second failed refresh, 0.5 s later.

**Fix.** Before it ends in that way, a search asks once for a newer map: all connected servers or, without one, the coordinators. It then asks the servers that are new or have moved.

**Test.** `LossProofTest.aSearchWithoutATimeoutFindsTheServersThatReplacedAllOfItsHandle`.

**Cost.** One more round trip, or about 2.5 s if neither a server nor a coordinator answers.

A second tester, a model, showed that the search's last request for the map ended before a silent first coordinator had timed out. Its timeout now grows by 1.5 s for each further coordinator.
