# Fair admission with one rule

This describes 0.1.0. [Receiver grants](receiver-grants.md) have replaced its write path.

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
of 17 stops took 5.4 s.

## Four causes of slow redirects

I blamed the size of the backlog. That was one cause of four. All runs here use 6 servers with 32 MiB buffers and 6 MiB/s
disks, and a burst of 8 applications on 2 clients. One server stops.

**Unused credits.** With a first window, a stop that redirected only 31 MiB still took 10 s. Sampling a server every half
second showed 16 of its 32 MiB reserved and its disk idle. A copy that moved to another server left its credit request
behind, and the credit then held its space for 2 s. The counter of expired credits had shown this all along. A client now
returns such a credit with an empty push, which servers of 0.1.0 already accept.

**The backlog.** Every sealed slice had servers, up to 16 MiB for each attempt and as much again at its commit. A limit on
`isWritable`, my earlier proposal, would not have helped: the commit seals everything at once. The limit is therefore in the
pusher. It is a floor plus the saved bytes with an exponential decay, so the assigned bytes follow the fleet's rate.

`faults --seed 7002 --kinds restart_under_overload,power_loss_under_overload --duration 150s`, nine stops, one run each:

| Client | Longest redirect, by the client's clock | Most redirected by one stop |
|---|---|---|
| Before | 18.7 s | |
| Window only (2 pushes, 0.5 s) | 7.1 s; 10.4 and 10.7 s in two shorter runs | 58 MiB |
| Returned credits only | 11.2 s | 173 MiB |
| Both | 3.6 s | 53 MiB |

The first row is twice the 8.5 s that the audit had found in two stops. Twelve or thirteen planned stops of each variant:

| Floor | Decay | Takes back unsent slices when it shrinks | Longest redirect | `disk` job on 20 slow disks, nothing taken back (11.4 s without a window) |
|---|---|---|---|---|
| 4 MiB | 0.5 s | No | 3.2 s | |
| 2 MiB | 0.5 s | Yes | 2.9 s | 10.7 s |
| 2 MiB | 0.25 s | Yes | 1.3 s | 12.1 s |

Taking slices back gained nothing measurable, and would have let an assigned slice escape the redirect clock, so it was
removed. The decay is 0.5 s, because a slow `fsync` must not close the window. The floor later became one slice, 1 MiB: the
floors of 128 writers had exceeded all buffers. The window replaced the shared limit of 16 pushes. That limit had still
allowed one push to each server, which is no limit with 400 servers.

**The client's clock hid the third cause.** The audit timed the same redirects on the wire, and found up to 11.5 s where
the client reported 1.9 s. A slice whose *acknowledged* copy was on the stopped server had no request that could fail. It
waited in the other server's ordinary queue, and its clock started afterwards. A waiting slice now probes the servers that
it has used, and is redirected when one fails.

**Starvation.** Least usage first let one application wait 33 s for a credit. The likely reason is that the flusher takes the
largest runs, so an application with many small ones stays the largest user. Applications that are too large for the reserve
now take turns. Ageing was rejected on paper: the oldest request would always be that of the application with the most
writers, and an age for each application would put small jobs behind a whole round.

With 64 applications, one still saved nothing for 22 to 32 s: some other application had always just been flushed, and
counted as small. The server now flushes the data of an application that has waited 1 s. That gave 11 s without a stop and
17 to 18 s with one. One slice of each of their 128 windows takes the disks 8.5 s.

`overload`, on the wire, three to nine stops for each row:

| After the window and returned credits | Longest redirect | Longest time without a saved block in one application |
|---|---|---|
| | 11.5 s | 6.2 s |
| And probes of earlier servers | 3.5 s, and one false 19.7 s ([audit.md](audit.md)) | 8.8 s |
| And turns | 3.0 s | 4.6 s |
| `disk` durability, 1 MiB floor | 5.7 s | 3.1 s |
| And redirected appends are synced first | 4.0 s | 4.8 s |

**The window does not make an overload shorter.** A block outside it waits for the disks, with or without a stop. What a stop
adds to the burst fell from 8 or 9 s to between 2 and 4 s, about the share of the stopped disk.

### What it costs

`1d3ebd1` against `6f3b31e`, alternately on 32 cores:

| | Before | After |
|---|---|---|
| `upgrade`, added p99 | 0.048, 0.074, 0.047 s | 0.049, 0.050, 0.375 s |
| `upgrade`, duration | 60, 53, 58 s | 60, 66, 70 s |
| `small`, job time | 12.9, 12.8, 12.6 ms | 13.5, 12.8, 12.0 ms |
| `tiny`, job time | 1.74, 1.57, 1.48 s | 1.52, 1.49, 1.55 s |

The host withheld 595 CPU-seconds from the last run, and at most 36 from the others. The upgrade may have become a few
seconds longer; I did not find out. `large` was not repeated. On 20 slow disks, with the 1 MiB floor and one execution each,
a `disk` job moved 54 and 43 MB/s against 57 and 55, an overloaded replicated job 28 against 28, and `hot-partition` had a
ratio of 0.85 against 1.00 (0.94 in an earlier run of the old client). So the small floor may cost throughput on slow disks.

### A saturated uplink

The 401 servers' 5.9 s came before any stop, and I suspected the load machines' uplinks. Limiting the loopback interface of
a private network namespace to 2 Gbit/s gave the same symptom on one machine:
`upgrade --servers 20 --period 20s --warm-up 20s --max-waves 1 --restart-delay 10s --burst-size 75m`, on 6 cores.

| Client | Longest redirect | Added p99 | Added maximum |
|---|---|---|---|
| Before | 6.8, 4.5, 4.7 s | 1.9, 2.2, 2.5 s | 7.3, 8.2, 7.5 s |
| Returned credits and a window (2 MiB, 0.5 s) | 2.8, 3.3, 3.4 s | 1.0, 1.2, 1.5 s | 1.2, 2.6, 2.2 s |

This does not show that it was the cause on 401 machines.

## Short turns

The window made redirects fast, but an application could still save nothing for 6.6 s, or 21 s with 64 of them. I had called
that the price of overload. Most of it was the size of a turn: 128 windows of one 1 MiB slice each, queued at the busiest server.

`overload --seed 93 --applications 64 --tasks 2 --buffer-multiple 3`, on 4 cores. Each row adds to the one above, and has
the maxima of two or three stops, so differences under a second are noise.

| Change | Redirect | Application stall | The same without a stop |
|---|---|---|---|
| None | 3.8 s | 16.6 s | 9.6 s |
| Slices and credits of an eighth of the window; a floor of 512 KiB; refused copies keep their position | 2.9 s | 6.3 s | 4.0 s |
| Small applications overtake only within a bound | 3.6 s | 5.1 s | 3.7 s |
| No flush of waiting applications, which the bound replaces | 3.1 s | 6.1 s | 2.7 s |
| A floor of 256 KiB; blocks of at most 128 KiB | 3.6 s | 5.1 s | |
| A decay of 0.2 s | 3.6 s | 3.7 s | |
| A floor of 128 KiB (tried with 64 KiB blocks, and with a decay of 0.1 s) | 2.8 s | 2.9 s | |

Ageing was again rejected on paper: after a long flush every application is old, and together they would empty the reserve.
Letting a stalled application take one block a second from the reserve would have passed the check without helping any job.

**Large buffers failed in another way.** With 128 or 256 MiB the stall was 5.3 to 5.6 s. Four runs of a sixteenth of the buffer
were written at once, and freed their memory together. Runs of 1/64 gave 1.9 to 2.9 s.

**The audit of `2f47cf0` then found three failures,** of which I had caused the first:

| Failure | Cause | Fix | After |
|---|---|---|---|
| `disk` durability: a redirect of 8.5 s, and a burst of 27 s instead of 11.5 | To offset the shorter decay, a synced slice counted 2.5 times. A group commit acknowledges a whole window at once, so the window grew by that factor in every round, however slow. | A slice counts less the longer it took | 2.7 s; 14 to 15 s |
| 64 applications: a stall of 5.9 s around a power loss | A trace of grants showed the longest waits after the server's return. Repair's credits of 2 MiB took the turns of their applications. | All repairs share one turn | 2.5 s |
| 128 MiB: a stall of 5.4 s | Redirects had used the reserve, and no ordinary push was admitted until it was whole. The slices of the fast start had up to 1 MiB. | Half of the freed memory goes to writers; slices of at most 256 KiB, which alone gained nothing measurable | 1.7 s, with half the burst |

My own runs had not reproduced the last two figures (2.8 and 3.4 s before the fixes), so those causes come from traces of
milder cases. A weight of 5 for synced slices shortened the `disk` burst to 13 or 14 s, but the clients' redirects reached 4.9 s.

### What it costs

- An overloaded `disk` burst takes 14 to 15 s instead of 11.5. A `disk` job on 20 slow disks is unchanged (47 to 58 MB/s against 54 and 57).
- Repair gets one turn, so it is slower when many applications wait.
- An idle application needs four round trips for its first MiB instead of one.

The rest was measured at `2f47cf0` or just before, without the last three fixes. Runs alternated.

| | Before | After |
|---|---|---|
| `upgrade` on 32 idle cores, against `1d3ebd1`: added p99 | 0.056, 0.051, 0.089 s | 0.088, 0.144, 0.085 s |
| ... noise between undisturbed periods | 0.17, 0.06, 0.13 s | 0.12, 0.12, 0.12 s |
| ... added maximum | 0.14, 0.43, 0.77 s | 0.61, 0.71, 2.08 s |
| ... duration | 63, 58, 61 s | 46, 47, 45 s |
| `large` on 24 shared cores, against `3335306`: job time | 2.31, 2.66, 2.71 s | 2.16, 2.24, 2.39 s |
| ... server CPU-s/GB | 4.9, 5.1, 4.4 | 5.3, 5.1, 5.1 |
| `small` on 7 cores, side by side: job time | 20.1, 19.5 ms | 20.0, 19.3 ms |
| `hot-partition`, ratio | 1.005 | 1.005 |

The upgrade is shorter, probably because smaller runs leave less to flush (at most 24% dirty, against 43%). Its p99 is higher
in two of three pairs, though at the level of the noise. One run had a read wait of 2.06 s, whose [likely cause](warm-replicas.md#reads-that-outrun-the-preload) was found later.

### A hung server and `disk` durability

The next audit found a job that waited twice for the 3 s stall timeout of a sync push, while all disks of one server hung.
A shorter timeout would repeat more pushes under overload. The server now refuses sync pushes once all its disks have stalled
for 2 s. It does so only while a group commit is active, so that slow background syncs alone cannot keep writers out.
