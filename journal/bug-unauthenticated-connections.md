# Connections without a credential had almost no bound

**Found by** a tester (a model), as a lead: an unauthenticated TLS connection takes 45 KB. The RPC port allowed 200,000 of them, which is 9 GB, and the HTTP port had no limit.
No node was driven out of memory to confirm it.

**Fix.** `ConnectionLimit` allows 16,384 handshakes in progress and 256 HTTP connections. A further connection closes the oldest.
Refusing the newest was rejected, because idle connections could then fail every health check until their timeout.

**Test.** `HttpEndpointTest.closesTheOldestOfTooManyConnections`. The limit of the handshakes uses the same class, and has no test of its own.

**Cost.** More than 256 simultaneous HTTP requests to one node lose the oldest.
