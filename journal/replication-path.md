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

## On the job mix and during an upgrade, with `disk` durability

`bin/faro-bench upgrade --seed N`, with the defaults, with `--client-option replication=server` and with `--durability disk`.
The three ran at once, each on its own 8 cores (seed 1, `a690b9f`) or 7 (seeds 2 and 3, `be714f7`), and the cores rotated. They
shared one disk. No run had a wrong answer, failed job or recomputed map. Each cell has seeds 1, 2 and 3.

| | `replicated`, `writer` | `replicated`, `server` | `disk` |
|---|---|---|---|
| Undisturbed: mean job time, s | 13.40, 13.17, 13.41 | 13.41, 13.18, 13.44 | 13.77, 13.51, 13.71 |
| ... jobs over 10 MB | 20.6, 18.4, 19.0 | 20.6, 18.4, 19.1 | 23.6, 20.8, 21.5 |
| Undisturbed: cores of 20 servers | 1.96, 1.84, 1.88 | 2.84, 2.67, 2.68 | 2.67, 2.42, 2.36 |
| Undisturbed: cores of the load | 1.01, 0.92, 0.94 | 0.84, 0.76, 0.78 | 0.79, 0.73, 0.72 |
| Noise, p99, s | 0.47, 0.35, 0.30 | 0.89, 0.63, 0.44 | 0.84, 3.05, 1.27 |
| Pushed per server, MB/s | 2.7, 2.8, 2.5 | 2.7, 2.6, 2.6 | 1.3, 1.4, 1.3 |
| Upgrade: added delay, p99, s | 0.24, 0.33, 0.25 | 0.32, 0.46, 0.34 | 5.6, 4.9, 2.7 |
| Upgrade: added delay, maximum, s | 0.53, 0.69, 0.59 | 0.90, 1.15, 0.68 | 19, 31, 15 |
| Upgrade: longest read wait, s | 0.17, 0.36, 0 | 0.52, 0, 0 | 9.7, 31, 3.7 |
| Upgrade: duration, s | 67, 62, 65 | 71, 77, 76 | 109, 114, 109 |

Wrong guess: that `disk` would save server CPU along with half of the traffic. It used about 30% more, probably because
each acknowledgement needs a write and a sync. The CPU figures cover 60 s of servers whose JIT compilers were still active.

## Decision

`replicated` is the default: an upgrade delays its jobs 11 to 23 times less, and undisturbed large jobs are 11 to 13% shorter.
`disk` halves the traffic and the stored bytes, and suits a fleet that is limited by those and rarely restarts.

`writer` is the default: it costs less CPU in total, an acknowledgement takes one hop, and its added delay was lower with each
seed. `server` halves the bytes that executors send, which matters only if their uplinks are the limit. That case was not
measured.
