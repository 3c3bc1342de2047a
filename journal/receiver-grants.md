# Receiver grants and one failure detector

## Problem

The write path of 0.1.0 had four sender limits, ten predicates for "slow", a 25 ms scan beside its callbacks, and six classes that
changed a slice. One window for the whole application let two full servers block writes to idle ones. It still failed with one slow
server, and with loss and delay ([audit.md](audit.md)). [flow-control.md](flow-control.md) and [slow-networks.md](slow-networks.md)
describe how it grew. Its last commit is `1978dad`, which adds one slice per group outside the window to that of `5d580b9`.

[server.md](../docs/server.md#flow-control) and [java-client.md](../docs/java-client.md#how-a-write-selects-servers) describe the replacement.

## Options

| Option | Verdict |
|---|---|
| Grants reserve memory, and a slice waits until it has one from both servers | Rejected on paper. A writer would hold one server's memory while it waits for the other's, and unused credits had already stopped the flusher once. |
| Grants are advertised windows, and credits remain for a full server | Built. Credits had to stay anyway, for repair and for clients of 0.1.0. |
| One send limit for a process instead of an application | Not built. A small job would wait behind the assigned bytes of all others. |
| Hold small pushes until a task waits | Not built. Held slices would keep pinging their servers. The writer submits whole groups instead. |

## Wrong guesses

Unless stated, runs had a virtual machine with 8 cores to themselves, and each figure is one run.

| Symptom | Guess | Cause | Change and its own gain |
|---|---|---|---|
| `split-storm` reached 8 servers, with redirects of 11 s in its warm-up | Silence timeouts under CPU starvation | No connection timed out. Every push was late, so hedges, pings and 12,800 connections fed the overload. A hedge's answer also invalidated earlier acknowledgements. | Hedges wait six times as long while many servers are late; acknowledgements are confirmed in pairs. 3 servers, and 2.5 to 4.1 s. Copies on the saturated link fell from up to 2.36 to 2.02. |
| 64 applications: a stall of 7.9 s | Queued copies moved back and forth, and an expired grant reopened the window | Both were real, but not the main cause | 5.6 s |
| The same | The grants of arriving writers sum to several times the free space | Also real, and also not it | An eighth of the space: 5.4 to 5.6 s |
| The same | None; traced | Each *group* could have one slice, and a job had about 20 groups on 6 servers | One slice for each server, and one more in all: 3.0 and 4.4 s. The redirect fell from 4.0 to 1.8 s. |
| Disks of 512 KiB/s: one application saved nothing for 215 s | | A credit request expired after 10 s and lost its position, so smaller ones passed it | It keeps its position: 53 s. 0.1.0 had 17 s, because its turns ignore sizes. |
| The unit test of that fix failed | | At each expiry, smaller requests took the space that had been freed for the large one, so it starved if that took over 10 s | The expired request also keeps its space until it is repeated. The 53 s were not measured again. |
| Saturated link: redirects of up to 8.3 s once jobs had several groups | Hedges came too late | A first slice of 128 KiB on a connection that BBR held at 100 kbit/s | Hedging after 1.5 s instead of 3 s gave **11.9 s**, and a group on 4 servers in `split-storm`; rejected. A first send limit of 64 KiB gave 3.2 s, but let one stalled push block all servers; rejected. A first window of 32 KiB for each server: 2.9 s. |

## Comparison

The old side is `5d580b9`, and the new one `65556e9`, which also has other changes, such as more groups for each job.

`overload --seed 93`; maxima on the wire, in seconds. The `disk` runs used `--dirty-fraction 0 --stop-delay 3s`.

| Variation | Stops | Redirect: old, new | Application stall | Attempt stall | Time to the last save |
|---|---|---|---|---|---|
| Base | 4 | 2.0, 1.8 | 1.0, 0.5 | 3.6, **4.7** | 17 to 21, 18 to 20 |
| `disk` durability | 3 | 1.9, **2.6** | 2.2, 1.0 | 3.2, 2.1 | 15 to 23, 11 to 13 |
| 128 MiB buffers | 2 | 1.9, 1.8 | 1.3, 0.9 | 5.8, 3.2 | 61 to 64, **63 to 71** |
| Three of six servers | 3, 2 | 2.8, 1.8 | 3.3, 0.9 | 4.4, **5.0** | 21 to 23, 20 to 23 |
| 16 processes | 3 | 1.5, 1.5 | 0.7, 0.9 | 3.0, **4.1** | 17 to 21, 18 to 19 |
| 64 applications | 3 | 1.4, 1.8 | 2.3, **4.4** | 3.4, **5.8** | 18 to 32, 28 to 30 |

A power loss of three servers at once lost unflushed blocks on both sides, as it may. The new side's row has only the pause and the partition.

For the network runs, each node had a namespace, joined by a small router on TUN devices that dropped, delayed and paced packets. The load was
`record-load` with 3 jobs/s and seed 1, checked as `masked`. The audit used `nftables` and `wirefilter`, and did not record its step lengths.

| Run | Old | New |
|---|---|---|
| One server at 10 or 1 Mbit/s, or with 10 or 30% loss, also in rolling restarts: violations; longest summed wait of a replicated job | 5; 7.5 s | 0, 0 and **1** in three runs; 4.1 s |
| 1% loss and a round trip of 12 to 25 ms, with a rolling restart and a kill: violations; longest sum | 1; 7.0 s | 0 in two runs; 4.9 s, mostly one read |
| ... longest replicated write | 3.3 s | 1.5 s |
| Eight applications on 20 Mbit/s: longest redirect, stall | 3.0, 5.3 s in 12 bursts | 2.9, 3.0 s in 16 bursts on a shared machine, with the first window of 32 KiB |
| ... longest attempt stall; copies sent | 7.0 s; 2.04 to 2.24 | 6.7 s; about 2.0 |
| 32 jobs, 320 MB, three disks of 512 KiB/s, on a shared machine: failed jobs; time to write | 29; 463 s | 0, through changes of the read path; **542 s** |
| New JVMs with TLS: longest write | 0.6 s | 0.6 s; 0.3 s on old servers |
| Old clients on new servers and the reverse, with a rolling restart and a kill | | No violation |
| `split-storm`: servers of a group | 7, 8 | 3 in six runs |
| ... longest redirect | 0.8, 1.6 s | 0.6 to **2.1 s** |
| `full-buffer`: throughput ratio; redirect | 1.00; 0.78 s, as published | 1.00; 0.78 s |
| `faults --seed 8101`, on a shared machine | | 41 faults, no violation |
| `wide-shuffle`: mean push, with the larger buffers of the Spark writer | 20 KB in an earlier prototype | 141 KB |

The one violation was a `disk` write of 5.2 s at 10 Mbit/s. A disk acknowledgement is late only after 2 s, so the likely cause is that the write ran at that link's speed without a late push.
The cold TLS failure of the audit needed servers with the JDK's provider, which `5d580b9` does not use by default, and did not reproduce.

`throughput` compared `1978dad` with the redesign alone, before the last five changes above, alternately on 32 idle cores:

| Job time, s | Old | New |
|---|---|---|
| `large` | 1.70, 1.78, 1.70 | 1.70, 1.80, 1.64 |
| `tiny` | 1.64, 1.87, 1.40 | 1.80, 1.52, 1.40 |
| `small` | 0.014, 0.013, 0.011 | 0.014, 0.012, 0.014 |
| `large`, `disk` durability | 2.95, 2.99 | **3.50**, 2.73, **3.55** |

10,000 open attempts that each flush 1.5 KB in turn take about 17 s instead of 12 s. Each slice now has a timer and a watch.

## A rack's power loss

`simulation --seed 6310001 --seeds 600 --faults rack-power-loss`, checked as `masked`. Each row adds to the one above.

| Change | Failed seeds | Longest write |
|---|---|---|
| None | 19 | 8.6 s |
| Watch all servers after a second silent one, and await no spare after 3 s | 15 | 5.6 s |
| A slice that watches a timed-out server uses only servers that answer | 16 | 5.6 s |
| The timeout counts for the whole application, and a silent server is awaited for 0.75 s from its probe | 2 | Under 5 s |

Connecting to all primaries after 0.75 s did not help. The third row still measured the 3 s from the start of each slice, so
the next slice of a group could wait out a second handshake timeout. With the last row, 1,500 seeds from 7420001 with all faults had no violation.
The failures that remained were sums of waits: see [silent-servers.md](silent-servers.md).

## Blocks behind a redirected slice

They had no priority, and `movesAnOverdueRedirectBeyondThePinnedServers` had been reduced to one slice. It has its size again.
Redirecting a group's whole backlog sent 61,920 bytes to the reserve in `GrantTest`, which allows 2,048; rejected. A lost slice now passes its priority to at most
256 KiB. The test's slices also used three spares instead of two, until a replacement waited 50 ms for an earlier candidate's connection.
`overload` and `split-storm` have not been repeated with the changes of these two sections.

## What remains

- **Constants.** Pushes have 18 of their own, and share 6 of the hedging policy and 3 of the transport's silence detection. The goal was under 25
  with reads, which have over ten more. Two of the 27 have since been derived from others: the send limit's target latency and the overdue factor.
  The 10 s after a timeout reuse `LateServers.MEMORY`, and are still needed while there is no leader. The 256 KiB are the largest slice.
- **A backlog beyond those 256 KiB gets no priority** when a primary stops.

## The mechanisms in 0.3.0

A writer sends slices of at most 256 KiB.

| Mechanism | Rule |
|---|---|
| Grant | Each acknowledgement says how many bytes the writer may have in flight for the next 2 s: a share of the free buffer, or of one second of disk bandwidth for disk acknowledgements. It reserves nothing. One slice is always allowed. |
| Credit | A push that finds no room is refused. Until there is room again, its writer queues for reserved space before each push. A credit expires after 2 s. One application's credits and incomplete pushes hold at most a quarter of the buffer, and all repairs count as one application. |
| Redirect | A slice that has lost a server passes the queue, may use the last tenth of the buffer, and is synced first. It leaves small tenants their own tenth. A server cannot verify that claim, so it lasts until the application is a quarter of the buffer ahead of its share. |
| Send limit | An application's bytes in flight from one client start at 256 KiB, and follow what takes 250 ms (1 s with disk acknowledgements), so a saturated link queues little. A push carries up to 2 MiB of slices. |

## Overload maxima in 0.3.0

Six servers with 32 MiB buffers and 6 MiB/s disks get a burst of two or three times all buffers, and one of them restarts, loses
power, pauses or is cut off. Maxima of `bin/faro-bench overload --seed 93`, measured on the wire:

| Writers | Stops | Redirect, until saved | An application saves no block for | A map attempt saves none for |
|---|---|---|---|---|
| 8 applications in 2 processes | 4 | 1.8 s | 0.5 s | 4.7 s |
| The same with `disk` durability | 3 | 2.6 s | 1.0 s | 2.1 s |
| The same with 128 MiB buffers | 2 | 1.8 s | 0.9 s | 3.2 s |
| The same, but three of the six servers pause or are cut off | 2 | 1.8 s | 0.9 s | 5.0 s |
| 8 applications in 16 processes | 3 | 1.5 s | 0.9 s | 4.1 s |
| 64 applications in 2 processes | 3 | 1.8 s | 4.4 s | 5.8 s |

A wave on 400 servers ran with 0.1.0. `faro-bench faults` also stops servers under overload, and exits with 1 when a redirect takes over 5 s or an application saves no block for that long.
