# Without coordinators, `findMissingAttempts` ended 5 to 7 s after its timeout

**Found by** an independent tester (a model), as a lead. It was the cost of [the search's last request for the map](bug-stale-map-of-only-server.md), which the manual did not mention. The results were right.

**Cause.** That request began when the timeout had expired. Without a leader it takes 5 s with three coordinators, so the two times added up.

**Fix.** The request also starts that long before the expiry. If it is still pending then, it is the last one. If it has ended, the search asks again as before, so its map is no older than it was.

Seconds until the result, for the real client in simulated time, with three coordinators and a stopped holder:

| Timeout | Coordinators stopped: before, after | Coordinators silent: before, after |
|---|---|---|
| 0 | 5.2, 5.2 | 5.0, 5.0 |
| 3 | 8.3, 8.3 | 8.0, 8.0 |
| 5 | 10.3, 5.3 | 12.5, 5.0 |
| 10, as in Spark | 15.1, 10.1 | 15.0, 12.5 |
| 30 | 35.4, 30.2 | 37.1, 31.6 |

**What remains.** A handshake with a silent coordinator ends only after its own 2.5 s. A timeout under 5 s is still followed by the whole request: cutting that short
[named intact attempts](bug-search-with-outdated-map.md), and starting it at once would ask the coordinators while the servers' connections are still opening. `orTimeout` bounds the whole search.

**Test.** `SearchWithoutLeaderTest`. Its four cases of `endsAtItsTimeout` fail without the fix. The other two check that a holder which moves 0.1 s before the expiry is still found.

**Cost.** One more request for the map to each connected server, in a search that waits. It goes to the coordinators only if the servers have no current map.
