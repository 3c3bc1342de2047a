# Closing a client left callers waiting forever

**Found by** an independent tester (a model), with `client/close-with-pending-futures`, `close-during-new-writer` and `unlimited-search-timeout`.

**Causes.** `close` stops the event loop, which drops later tasks. The futures of `registerApplication` and `end`, and the abort of a writer that was created during the close,
all depended on such a task. `NettyNetwork.connect` likewise never called its handler during a shutdown. Separately, `findMissingAttempts` converted its timeout to nanoseconds
on the loop, where the overflow failed every open operation of the client.

**Fix.** `PendingFutures` holds the futures of coordinator calls, and `close` fails them after it has stopped the threads. A closed session aborts a new writer or reader
on the caller's thread. A connection that is opened during a shutdown fails at once. A search timeout is limited to 365 days, and a cancelled search stops.

**Tests.** `ClientCloseTest`, `LossProofTest.aSearchAcceptsAnyTimeout` and `AbandonedOperationTest.stopsACancelledSearch`.

**Cost.** None.
