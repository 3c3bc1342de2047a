# One connection, failure detector and recovery budget for each client

## Problem

On 400 servers, client processes with 38 applications reached 20,000 sockets and never recovered. Each application had its own connection to each server, its own
cluster map, and its own opinion of which servers were slow. A process that fell behind took its own delay for theirs, and answered it with more connections and copies.

## Sharing a connection

| Option | Verdict |
|---|---|
| A connection has a set of applications, and each request names one | Rejected on paper. The request must be parsed before anybody is charged for it, and credits, grants and progress reports would need a second key. |
| Numbered channels that are opened and closed | Rejected on paper. Both ends must agree on the open ones, and a new application waits a round trip. |
| A frame selects the caller of the next requests, and always carries its proof | Built. The server may forget a session at any time. Each session has its own id, so the handlers did not change. A switch costs about 90 bytes in the same write. |

An application that exceeded its share of the server's heap lost its connection, because an unread error takes memory too. On a shared connection its request fails instead.
The errors are charged to a common account, and only a peer that exhausts that by not reading loses the connection.

The server proves its key only to the application that opens the connection, and the applications share a cluster map. So a forged handle could redirect the others of its client; the manual says so.

**Servers of 0.2.1.** Negotiating for each connection needs a private connection for each application under a shared link, also when a server is rolled back under it, and a second path through the queue for sockets.
Instead, applications share a pool only if the cluster is at feature level 2, where no such server can return. Before that, each has its own pool of the same class. The price is that a process with many applications gains
the sockets only after `finalize`, for the applications that start then. The detector and the budget are shared at either level.

Lease renewals share the connection to the leader in the same way.

**Whose credential a probe uses.** At first every handshake, ping and map request used the pool's first application, and only a refused key during a probe replaced it. An independent test found two faults:

- If that application had used up its share of a server's heap, from any process, the server refused each ping and handshake. The link stayed down for all applications.
- If its key was removed while no link needed a probe, every map request failed. Another application's read could then not prove a loss.

Each link now moves to the next application after a failed probe or map request. One order for the whole pool was rejected on paper: a dead server's probes would keep returning it to the refused application.
A server answers a handshake that gets no memory with an error, so that the next application connects at once.

## A client that is short of CPU

All ages that judge a server are read from a clock that stops while a timer of the client's loop is overdue. Half a second then means at least nine turns of the loop, so a response that has arrived is seen first.
Timeouts that are promised to callers, and the rule that confirms two acknowledgements, stay in real time.

## The budget

Hedges had three budgets, one of them for each application; connection attempts and searches had none. One bucket now pays for all, with reserves that put probes before hedged writes, and those before hedged reads.

Charging every failed connection attempt was rejected on paper: a wave of 50 servers with closed ports would empty the bucket in seconds, and writers would miss their return. A refusal loads nobody, so only an attempt that times out costs.
A search is refunded for each answer, since a proof of loss on 1,000 servers must not run dry.

## The list of silent servers

Each change went to every connection: 10 million messages at the target size.

| Option | Verdict |
|---|---|
| Only in responses | Rejected on paper. A client with idle connections is the one that needs the list, and would learn it only after it has sent to a silent server. |
| Each client subscribes at three servers of distinct domains and racks | Built: 30,000 messages. `SilentServerTest` passes unchanged. Clients of 0.2.1 still get every change. |

## What stayed

The queue for sockets stays, for clusters before `finalize` and for limits below the number of servers. Writers and readers no longer steer it: a link that waits for a socket counts as connecting.

## A test that had passed by luck

`NetworkFaultTest.movesNoQueuedCopyToAnUnreachableSpare` failed whenever the wait report drew the spare as its random server, so any change of the random sequence could break it. Then its answer from just before the fault counted for 0.75 s, and a copy moved to it.
A replacement must now have answered within the slice's lifetime. The test is unchanged.

## Replaced tests

None. `FailureDetectorTest`, `ClientCloseTest` and `HedgePolicyTest` follow renamed methods and constructors. `ScriptedServer` sends the silent list only to subscribers, as a real server does.
