# A large search blocked the event loop until the lease expired

**Found by** an independent tester (a model), with `client/search-stall` and `search-lease-expiry`. Without any fault, a search over 6 to 8 million streams
blocked the client's loop for 10 to 30 s, and with a lease of 8 s the application's data was deleted.

**Cause.** Each page of an answer made the search list all its incomplete streams again, so the work was quadratic. All requests of a query were sent at once,
and their responses then stood ahead of the lease renewal in the loop's queue.

**Fix.** A page costs time in proportion to its own size. The list of targets is rebuilt only when no request is pending; until then, each target skips its complete streams
with a cursor. A query has at most 16 requests in flight.

**Test.** `LossProofTest.theCostOfAPageDoesNotDependOnTheStreamCount` counts the bytes that the loop allocates for each page of a search over a million streams.

**Cost.** None measured.
