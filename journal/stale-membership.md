# Clients with an outdated cluster map

## Every known address is outdated

Clients got newer maps only from servers. After three servers had restarted in turn at new addresses, an idle executor tried the old
ones for over 20 minutes. The simulation found the same in several of 400 seeds once it drew address changes.

| Option | Problem |
|---|---|
| Ask the driver | The client has no channel to it, so each engine would need its own. |
| Executors hold a lease connection | 10,000 connections and their renewals, for a rare event. |
| Ask the coordinators when no server answers | Built. The handle carries their addresses. |

The first request follows the second refresh in a row without a connected server, and the interval doubles up to 8 s. A wave leaves
other servers connected, so it causes no request. An active session also asks a server every 5 s, because no request fails when a server
joins.

## Cached names

A JVM caches a resolved name for 30 s. With replaced pods, a test measured reads of 23 s during a rolling restart, and 0.4 s with a
cache of 2 s. A library cannot change that cache for its host JVM.

| Option | Problem |
|---|---|
| Wait 30 s between waves | It adds 10 minutes to every upgrade. |
| Netty's DNS resolver | It bypasses the system's name services, and enlarges the Spark jar. |
| Publish the address from which a server registered | It is wrong behind NAT or with several interfaces. |
| `advertised-ip` | Built. TLS still verifies the name, and clients of 0.1.0 still resolve it. |

The IP address is added when the map is encoded. Stored in the member record, it would survive as an unknown field under a leader of
0.1.0 after a rollback, and send clients to an old address for good.

## A map that lacks servers

After `coordinator recover` from an old copy, two stopped servers were missing from the map. Every listed server answered, so a reader
declared their blocks lost. Comparing the map with the handle's would miss servers that joined later and received repaired blocks. So the
map names the version of the last recovery, and a read of an earlier shuffle never declares a loss. A real loss of such a shuffle costs
`read.timeout` before it is recomputed.

## A map from before a join or a rack

Its writer can put a copy where it no longer counts: see [repair.md](repair.md#writes-under-the-previous-map).

## The membership check in 0.3.0

While no leader has answered for 3 s, a server asks up to eight peers for their cluster map every second.

| Situation | The server |
|---|---|
| It has just started | Serves reads. It takes writes once it has registered. Without a leader that takes 1 s if a peer has a map from one, and 3 to 5 s otherwise. |
| A leader or a peer's map says that it was removed or replaced | Takes no more writes, and copies its blocks to the members as in a decommission |
| Fewer than half of those peers answer | Takes writes, and tells writers that it is *isolated*. They use it only if no other server is available. |
| A peer has a newer map that still lists it | Takes writes, and no longer enforces quotas, because its figures are outdated |

The cluster map names the last 48 servers that were removed or replaced. A reader that misses blocks waits while one that left after the shuffle's
registration still answers. It reports a loss if that server is down or unreachable, so remove only servers that will not return.
