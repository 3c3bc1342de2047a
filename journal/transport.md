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

## TLS in a new JVM

With TLS, `faults` broke the 5 s limits in the first seconds of a cluster. The JDK's AES-GCM uses the CPU's instructions only once
C2 has compiled it, and an audit measured it as 30 times slower until then. The test was
`faults --seed 9202 --kinds full_disk --duration 15s --spark-jobs 3 --spark-master 'local-cluster[2,2,2048]'` with TLS, on 4 cores.

| Option | Longest delay of a replicated job during a fault | Verdict |
|---|---|---|
| The JDK's provider | 8.9, 12.0, 9.6 s | Now the fallback |
| A cipher warm-up at the start (runs of the audit) | 3.1, 8.5, 7.6 s | Not enough |
| `CompileThresholdScaling` for the JDK's ciphers (one run of the audit) | 2.6 s | Faro does not set an executor's JVM options |
| **BoringSSL** | 1.1, 0.7, 1.0 s, alternating with the first row; 0.6 s in the final build | Chosen. Outside faults, the longest wait was 2.4 s. |

`throughput --servers 3 --buffer-size 1g --size 1g --maps 32 --partitions 64 --warm-up-runs 5 --runs 3` ran alternately on
4 cores of a busy machine:

| | JDK | BoringSSL |
|---|---|---|
| Job time, s | 3.77, 2.71, 3.41 | 2.44, 2.54, 2.31 |
| Server CPU-s/GB | 8.4, 5.8, 7.4 | 6.0, 5.8, 5.5 |
| The same in the first run | 32, 35, 31 | 21, 22, 21 |
| GB/s with the final flush | 0.23, 0.23, 0.15 | 0.13, 0.20, 0.17 |

The last row is worse in two of three pairs. It includes a flush to a shared disk, and varied twofold within one execution; it was
not investigated. Creating a node's contexts takes 492 to 627 ms instead of 453 to 527 ms, without a class archive. The Spark plugin grows from
7.1 to 9.8 MB. Without TLS the library is not loaded.

Adding only the jars would have broken two things. Both providers were connected to each other with RSA, P-256, P-384 and P-521
keys, a wrong host name and a wrong authority, and the shaded plugin did the same as a client on JDK 25.

- **A BoringSSL client cannot verify a P-521 signature**, and Netty has no option for it. The connecting side therefore uses the JDK
  if its trust file or its own certificate has such a key. A client that trusts another kind of authority cannot know, and needs a system property.
  A fallback after a failed handshake was rejected, because a command's only attempt would fail.
- A refused certificate was reported as "General OpenSslEngine problem". The connection's close reason now names the cause.

The AArch64 library is packaged, but has not been run.
