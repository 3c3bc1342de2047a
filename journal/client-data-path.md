# The client's data path

## Limit

Per payload byte, a writer needs one copy, one CRC32C and two socket sends, and a reader one receive and
one CRC32C. With loopback TCP at about 0.2 CPU-s/GB per end, copies at 15 GB/s and checksums at 23 GB/s,
that is about 0.75 CPU-s/GB.

## Design

A writer appends in block format to one off-heap buffer per group, and both pushes send that buffer.
Staging all records and sorting them into push buffers was rejected, because it copies twice. Only a
buffer with many small blocks of the same partitions is sorted and copied. Copies and checksums run on
task and I/O threads, so the one event loop handles only metadata.

## Profile

async-profiler on the load generator of `faro-bench throughput`, on a shared 32-core machine with a load
average of 100 to 490. That inflates cache misses and wake-ups, so only the shares are meaningful.

| Change | Shape | Before | After |
|---|---|---|---|
| A group's buffer starts at the size that an earlier group grew to | large, 2.5 GB | Growth copies: 5.5% of samples | Under 0.5% |
| The I/O thread copies block headers to a compact index while it verifies them | tiny | Matching on the loop 0.50, verifying 0.27 CPU-s/GB | 0.12 and 0.32 |
| `write.buffer-size=8m` with 8 I/O threads, to stay in cache (not kept) | large, 2.5 GB | 2.4 CPU-s/GB | 2.6 |

The second change was a surprise: the loop's cost was not its lookups but one cache miss per block, on
a header that another core had received.

The process used 2.4 CPU-s/GB on `large` and 9.6 on `tiny`, with data generation, checking and JIT
compilation. On `large`, compilation is 29% of all samples, socket writes 22%, socket reads 7%,
allocation of direct memory 6% and checksums 4%. `small` took 16.5 ms at the median.

## Left

- On `tiny`, thread wake-ups between task, loop and I/O threads are about 15% of the samples.

## Memory and coordinator calls in 0.3.0

| Use | Bound |
|---|---|
| Map attempt, off-heap | About `write.buffer-size`, if the caller stops while `isWritable` is false. `flush` frees all of it |
| All attempts of a client, off-heap | `write.total-buffer-size`. When they exceed it, each continues with an equal share of it, and at least 1 MiB. An attempt gives memory back at its next write. |
| Map attempt, heap | 15 bytes per partition |
| Read, off-heap | About `read.buffer-size`, if the caller closes each batch before it asks for the next |
| All reads of a client, off-heap | `read.total-buffer-size`. When it is used up, reads stop prefetching, and each caller that waits gets a batch beyond it: 128 KiB at first, and doubling to 1 MiB |
| Read-ahead of a client, heap | Up to 32 ranges of 512 KiB, for up to 2 s |
| Read, heap | About 70 bytes per stream and 20 per MiB, and none after the read has ended |
| Idle buffers, off-heap | Those that were used in the last 20 s, or half of `write.total-buffer-size`, up to 64 MiB. They are freed before an allocation fails, and at `close`. |

A `CommitRegistry` needs 150 bytes for each map, and 4 for each of its empty or of its nonempty partitions, whichever are fewer; at most one bit for each partition. Writers cut blocks at 128 KiB, and send at most 2 MiB in a push.

Registration, lease renewal, deletion and `end` reach a coordinator. Registering a shuffle, writing and
reading do not, except that a client fetches the cluster map from the handle's coordinators when no server
answers at its known address, or when a request has waited 5 s and the servers have only a stale map. One client may use several clusters.
