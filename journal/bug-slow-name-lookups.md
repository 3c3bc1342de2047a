# Slow name lookups

**Problem.** With 36 servers that advertise host names, and lookups of 5 s, no map of a Spark job finished in 210 s. The error said "it is unreachable, or only one side uses TLS".

**Cause.** Each connection queued its own lookup on a pool of four threads, and so did a connection to an IP address. A handshake times out after 2.5 s, but its lookup stayed in the queue, and the retry queued another.
So the queue grew faster than it drained, and no connection was still open when its lookup returned.

| Option | Result |
|---|---|
| A larger pool | Not built. It moves the limit, and retries of one host still fill it. |
| Netty's DNS client | Not built. It ignores `nsswitch.conf` and the JVM's settings, so some hosts would resolve differently than for Spark. |
| Do not count the lookup in the handshake's timeout | Not built. A writer would wait for one server's name instead of using another server. |
| One lookup for each host, on its own thread, which outlives the connection that started it | Chosen. The job ends after 12.3 s, against 8.6 s without the delay, with 36 lookups for 36 names. |

A first lookup fails its connections after 2 s, with an error that names it. Later lookups get 100 ms, after which the host keeps its last address, as it does after a failed lookup.
That replaces the rule that kept the address only during a shortage of descriptors, and lets jobs outlast a DNS outage. A stale address cannot lead to a wrong server: the handshake checks the key, the cluster and the server id.

The other lookups are of the process's own name and listen address, once at its start.

**Tests.** `HostResolverTest`.

**Replaced tests.** `keepsTheLastAddressAfterAFailedLookupOnlyDuringAShortage` required an error for a known host whose lookup fails. `hostKeepsItsLastAddressAfterAFailedLookup` requires the last address, and still the error for an unknown host.
