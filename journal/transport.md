# Transport

## Flow control without a round trip

10,000 connections share a 256 MB buffer, so a server cannot read every push that arrives. Three
designs were considered:

| Option | Cost |
|---|---|
| Stop reading the socket | Keepalives and reads queue behind the push, so a busy server looks dead |
| A credit before every push | One more round trip for every push, also on an idle server |
| Send at once; the server admits the payload from its header or discards it unbuffered | Wasted transfers when congestion starts |

The third is built. After a discarded push the client asks for credits until the server reports that
the congestion has ended.

## Failure detection

Pings on every connection would be 4 million timers and packets at 10,000 executors and 400 servers.
Instead, each end sends keepalives only while a request is open, and an idle connection has no timer.
Silence is counted in timer ticks, not clock time, so that a garbage collection pause in the observer
does not close its connections.

## Payload memory

Netty's pooled allocator has 4 MiB chunks and frees a chunk when it becomes empty, so large payloads
were mapped, zeroed and unmapped one by one. `PayloadAllocator` keeps them in size classes.

One process, one loopback connection, 8 pushes in flight, 6 GiB, with the sender's copy included;
three runs each on a 32-core virtual machine:

| Payload | Netty's pool: GB/s | CPU-s/GB | Recycled: GB/s | CPU-s/GB |
|---|---|---|---|---|
| 64 KiB | 0.79 to 0.88 | 1.92 to 2.23 | 0.70 to 0.96 | 1.56 to 1.89 |
| 1 MiB | 1.59 to 1.74 | 0.88 to 0.93 | 1.70 to 1.77 | 0.86 to 0.90 |
| 3 MiB | 0.71 to 0.98 | 1.55 to 1.88 | 1.89 to 1.95 | 0.81 to 0.84 |

The guess was that 1 MiB payloads would gain too. They did not, presumably because four fit in a chunk,
which then rarely empties. In the remaining profile, scheduler wake-ups take a third of the samples, and
the three copies 15%. An empty request takes 0.4 to 0.6 ms.

## Frame checksum

The first frame format had one checksum over the prefix and the header. The `faults` scenario showed the
flaw: after a bit flip in the header length, the receiver waited for bytes that never came, swallowed
keepalives as header bytes, and so never saw silence. Reads on that connection stalled for 20 to 31 s.
The prefix now has its own checksum.

## The silence timeout

It was 2.5 s, half of the 5 s guarantee. The first three failures in 10,000 simulation seeds (nine in all) delayed a job by 5.0 to 5.5 s
during one pause or power loss. Writers usually bypass a stalled server after 0.5 s, but not when the
spare is congested, and each executor of a job detects the silence for itself. The timeout of an
established connection is now 1.5 s; a handshake keeps 2.5 s. The cost is that a server that is starved
of CPU for 1.5 s loses its busy connections, and their pushes are resent.

The guess that this explained all three was wrong: it fixed one. The other two used `replication=server`,
where the forwarding server held its acknowledgement during each new handshake with the silent peer. It
now forwards only on open connections.
