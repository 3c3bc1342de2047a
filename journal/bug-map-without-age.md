# Servers of 0.2.0 with an outdated map still caused a false loss error

**Found by** reading the fix of [the outdated map](bug-outdated-map-reports-loss.md) (a model), and then shown in a test.

**Cause.** A server before 0.2.1 reports no age with its map, and the client took that for a current map. In a mixed fleet, one such answer made the check void.

**Fix.** A map without an age confirms nothing. Once such a server has answered, a search that lacks only the confirmation asks the leader for the map, at most twice a second for each application in a client.
That connection stays open between requests, so that the next one moves on from a silent coordinator.

**Rejected.** Ignoring such answers without asking the leader would leave a new client without any loss error on an old fleet.

**Tests.** `LossProofTest.hasTheLeaderConfirmAMapThatHasNoAge`. The scripted servers of the client tests now report an age, and `PreviousVersionReadTest` has a coordinator. Their assertions are unchanged.

**Cost.** On old servers, each client that meets a loss makes a request to the leader. If its handle names no coordinator that runs, the error is `DataUnavailableException`.
