# Any credential could exhaust a node's heap

**Found by** an independent tester (a model), with `guards/unread-responses-crash-nodes` and `partial-headers-crash-server`. The `monitor` credential sent requests of 4 MiB
and read no response; an application opened 1,100 connections and sent most of a 4 MiB header on each. The node exited within seconds.

**Cause.** The limits counted requests and connections, and bounded each header by itself. Nothing bounded their product.

**Fix.** `SessionMemory` charges each principal for its connections, partial headers, unanswered requests and unsent response headers, within a quarter of the heap.
A principal may hold no more than remains free, so others still get memory after one has taken its maximum. The connection that exceeds the limit is closed.
Answering with an error was rejected, because an unread error takes memory too.

Charging the encoded bytes was not enough: an empty repeated message of 2 bytes becomes an object. So each top-level field costs 64 bytes more, and unknown fields are discarded unless a node sent them.

**Tests.** `SessionLimitTest`.

**Cost.** Each request of a client takes a shared lock a few times, and its header is scanned twice. That was not timed. No format changes.
