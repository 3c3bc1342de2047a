# Fair admission with one rule

## Problem

10,000 connections share a 256 MB buffer in front of a 5 MiB/s disk. A fixed window per connection
would be 26 KB. One application with many writers must not delay a small job by a flush, which takes
3 s for one 16 MB run.

## Options

Only the last one was built; the others were rejected on paper.

| Option | Problem |
|---|---|
| One queue of credit requests | A small job waits behind 10,000 requests: over 30 minutes at 1 MiB each. |
| Round robin over applications | The buffer is still full, so each push of the small job waits for a flush. |
| A fixed quota per application | It depends on the number of applications, and wastes the buffer when there is one. |
| Dynamic threshold: an application may grow while its usage is at most 8 times the free space | One application alone leaves 1/9 of the buffer unused. |

The threshold needs no state beyond each application's dirty bytes. Waiting applications are served in
order of least usage. The same class bounds the memory of reads, with a factor of 4.

`MemoryBudgetTest` measures it with 1 MiB requests on 256 MiB: 10,000 writers of one application get
between 220 and 230 grants, a second application is then admitted without waiting, and under continued
competition their shares differ by at most 4 MiB.

## What the first draft missed

When disk space rather than the buffer is the limit, no flush frees anything. The store still called
its disk writable while no push fitted, so writers would have waited for credits indefinitely. The
server now sends the split signal as soon as disk space keeps a 4 MiB push out.

## Redirected writes in an overloaded fleet

With every buffer of 400 servers full, a redirected write took 57 s to be saved ([scale.md](scale.md)). It left the
draining server at once, and then queued behind the backlog of its new server, and of its other replica. The threshold
rule does not help: 20 applications with 12 MB each leave 1.5 MB free.

Moving redirected slices to the front of the client's queue, the first attempt, cannot be enough: a full server frees
16 MB every 3 s, for all applications. The design now has three parts:

- Heavy writers leave a tenth of the buffer free. The price is that much burst capacity.
- Both copies of a redirected slice move to a second queue, on the client and on the server, which may use that reserve.
- A redirect that has waited 1 s for space moves on, up to the eighth candidate. The promise of 5 s outranks the target of
  three servers for a group.

One wave on 40 machines, `upgrade --period 30s --max-waves 1 --restart-delay 90s --burst-size SIZE`, one run each:

| Client | Servers | Burst | Longest redirect | Added p99, jobs under 100 KB |
|---|---|---|---|---|
| Front of one queue | With the reserve | 150m | 24.1 s | 4.2 s |
| Two queues | With the reserve | 150m | 2.7 s | 0.8 s |
| Two queues | With the reserve | 180m | 3.4 s | 1.0 s |
| Also the two changes below | With the reserve | 180m | 3.5 s | 4.2 s |

In the last three rows the maximum was set in the first 5 s of the burst, before the wave: one-core servers and four-core
load machines moved 1.4 GB/s, and pushes that took over 0.5 s were repeated to the spare. The last wave started 7 s after
the burst instead of 20 s, so its p99 includes jobs of those seconds.

I guessed that those pushes waited in the client's uplink. An application's pushes now share a window, and a sent copy is
repeated only once the other is acknowledged. **That did not lower the maximum.** The median delay of small jobs at the
start of the burst went from 1.2 to 0.9 s, which is within the noise. Both changes stay because they bound the bytes in
flight. The second does nothing with `replication=server`, where the writer sees one copy.

The reserve is finite. A backlog for the wave's servers that exceeds the fleet's reserves still waits for the disks.

The audit found two more things ([audit.md](audit.md)). Priority was not strict: small ordinary pushes took the space that a
flush freed whenever the first redirected request did not fit, and a small backlog took 7.0 s. No ordinary push is now
admitted while a redirected one waits; in a trial, the longest of seven stops then took 3.7 s. And with the default write
buffers, stopping one overloaded server in six took 13 to 20 s before that fix and 8.5 s after it. With 4 MiB write buffers, the longest
of 17 stops took 5.4 s. That remains. The backlog is in the writers, so the remedy
would be there: an attempt's unsaved bytes would start small and grow only while its pushes are saved promptly.
