# A paused writer counted the acknowledgement of a server that had since lost power

**Found by** an independent tester (a model), with `leads/paused-writer`. The first acknowledgement waited in the paused writer's socket while its server lost power, restarted
and was repaired. The second copy arrived after that repair. The attempt committed with one copy, and the status was clean.

**Cause.** Two acknowledgements count together only if each server was alive at most 250 ms before the other's acknowledgement. The client dated that sign of life by the time at which it
processed the response, which a pause or the network can delay without limit.

**Fix.** A response proves only that its server was alive when the request was made, so `ServerCalls` records that time. If the two acknowledgements are then too far apart,
the slice pings at once, and does not wait for the periodic ping.

**Test.** `PausedClientTest.doesNotCountAnAcknowledgementThatHasWaitedDuringThePause`.

**Cost.** A slice whose push takes over 250 ms needs one more round trip before it counts as saved, unless a later request has been answered by then. No format changes.
