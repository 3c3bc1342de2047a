# Which replica a read uses, and when it hedges

## Problem

Readers split each group between its replicas by a hash, and asked the other one after 0.4 s. Nothing could be cancelled. Saturated disks served 1.39
times the payload, and saturated links carried 1.46 to 1.62 times. Once the fleet caches one copy of each block, a reader also has to find that copy.

## Finding the cached copy

| Option | Verdict |
|---|---|
| A convention: the first candidate, unless it has restarted | Not built. It is wrong after an eviction, a handover or a restart that keeps the buffer. |
| An ordinary locate that marks cached ranges | Not built. It reads the index from both disks. |
| A locate of the memory only, at each holder in turn, which also reports the disk queue | Chosen. A cached read takes one round trip, and a read from disk two more. |

## Hedging

One rule serves locates, fetches and pushes: three times the median latency, at least 0.5 s, within 1/32 of the bytes. The cancel is a keepalive with another
id, so servers of 0.1.0 ignore it and no negotiation is needed.

**A wrong guess:** the first version refunded every hedge that won, since its original is cancelled. Between two saturated servers either request wins, after
both have used the disk or the link. Now only a hedge that answers within 0.5 s, or without blocks, is refunded.

Three server processes and two clients on a busy shared machine; every byte was checked, and no job failed. The limits began after the writes. Disks were
throttled by the benchmark's wrapper. Links were limited in the server processes, each to a third of the total, behind 256 KiB of buffer; the earlier audits
shaped the client's link in the kernel, so their figures are only roughly comparable. One run each: seconds, and bytes served over the payload.

| Read | 0.1.0, from [audit.md](audit.md) | Every win refunded | Only fast wins | The same, with progress frames again |
|---|---|---|---|---|
| 3 GB from disks of 5 MiB/s | 225 s | 218 s, 1.01 | | 220 s, 1.01 |
| 300 MB from disks of 512 KiB/s | Every job failed | 294 s, 1.11 | 277 s, 1.06 | 277 s, 1.05 |
| The same with `disk` durability | | 190 s, 1.00 | | 199 s, 1.00 |
| 400 MB over 20 Mbit/s | 234 s | 226 s, 1.26 | 230 s, 1.18 | 234 s, 1.19 |
| 1.9 GB over 100 Mbit/s, with a restart; bytes on the wire | 231 s | | 198 s, 1.04 | 207 s, 1.03 |

The run over 20 Mbit/s stays far above 1.05. Each client starts with a budget of 16 MiB for each kind of request, which is a sixth of 400 MB here. On the slowest disks, reads
also leave a disk whose operation takes over 2 s.

Two copies were slower than one on the slowest disks. All reads started at once, saw empty queues, and then stayed with their server, so one disk finished
last. Choosing the replica for each window would balance that; it was not built.

## The server's read memory

Cached reads used to wait for memory that slow disk reads held. The first fix gave them the priority queue of the old push budget. But no other request is
granted while one waits there, so one application on a slow link could have blocked all disk reads. Two independent halves replaced it.
