# A coordinator that is still joining does not vote

**Found by** one timeout of `IsolatedLeaderTest.formerLeaderCatchesUpAfterTheLogWasPurged` on a loaded machine. A loop of that test with Ratis's log showed it again in 2 of 98 runs.

**Wrong guess:** a return of [the former leader that never caught up](bug-former-leader-never-catches-up.md). The timeout came earlier, in the first election.

**Cause.** Ratis 3.3.0 keeps a new peer in the state `STARTING`, in which it refuses vote requests, until it gets an append that is not marked `initializing`.
The other peers can commit the configuration that counts it before that. If the leader then fails and the majority needs that peer, no leader is elected until the former one returns.
The test isolated its leader as soon as the configuration was committed.

**Effect.** The window lasts from that commit to the leader's next append to the new peer. `faro coordinator add` has not succeeded by then, and the peer's `/ready` answers 503.
No entry is lost, and running jobs continue. If the leader is gone for good, the group needs `recover`.

| Option | Result |
|---|---|
| Clear `initializing` in every append | Not built. The peer would start elections before its configuration lists it. |
| Clear it once the peer's log has that configuration | Not built. It only narrows the window, because the peer may lack that entry too. |

**Tests.** `electsALeaderWithTheVoteOfAPeerThatHasJustJoined` is an expected failure that holds the window open.
The other tests of the class now start when all three peers vote, as they always assumed. Their timeouts and assertions are unchanged.
