# Who sends the second copy

## Problem

A replicated block needs two servers. The writer can send it twice, or send it once and have the first
server forward it. Both are built; the client option `replication` selects one.

A forward is one attempt without a credit. Whatever the response does not list as forwarded, the writer
sends itself. So splits, credits and failure handling exist only once, in the writer.

## Measurement

`bin/faro-bench throughput --shape large --size 3g --runs 3 --client-option replication=...`: 6 servers
over loopback, three alternating rounds. The shared 32-core machine had a load average of 96 to 501, so
rates varied fivefold and only CPU time is compared. It includes JIT compilation, and is far above that
of an idle machine.

| CPU-s per GB, by round | Servers | Client |
|---|---|---|
| `writer` | 5.86, 5.38, 5.10 | 2.66, 2.29, 2.40 |
| `server` | 8.03, 8.08, 7.18 | 2.35, 2.21, 2.04 |

Forwarding saved the client 0.1 to 0.4 CPU-s/GB and cost the servers 2.1 to 2.7. The second send is
cheap for the writer, which reuses the buffer and batches per server. The likely cause on the server,
not profiled: it splits each push by the
slices' second candidates, so its forwards are smaller and more numerous.

`bin/faro-bench upgrade` ran once with each setting, at the same time, on 20 servers each. Both had no
wrong answer, failed job or recomputed map in over 5,500 jobs. Their delays compare nothing: on that
overloaded machine the noise between undisturbed periods was 14 and 19 s, and both runs exceeded the
5 s limit of a write redirect.

## Decision

`writer` is the default: it costs less in total, and an acknowledgement takes one hop. `server` halves
the bytes that executors send, which matters only if their uplinks are the limit. That case was not
measured.
