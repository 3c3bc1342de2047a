# Reads timed out at a healthy server whose queue was full

**Found by** an independent tester (a model), with `client/saturated-small-streams`: 160 reads of 30,000 small streams each shared saturated links.

**Cause.** Requests for small streams have large headers, so they filled the heap that a server allows its waiting reads. The client took the refusal for an unavailable server,
searched again, and charged the time to `read.timeout`.

**Fix.** The refusal carries a counter that rises while the queue advances. The client repeats the same request twice a second, and treats a change of the counter as progress.
A queue that has stopped fails the request after `request-timeout`, as a queued request would.

**Open.** At `9e0135d`, beside five other cases on 10 cores, one read failed after its `read.timeout` of 10 s with "no server has answered". Three runs that shared 4 cores did not repeat that, nor did three at earlier commits.
The cause is not traced, so there is no test that fails every time.

**Tests.** `ReadQueueTest.waitsForAFullQueueThatAdvances` and `timesOutAtAFullQueueThatHasStopped`.

**Cost.** One additive field. Refused requests have no order among themselves.
