# Slow networks, silent servers and long read queues

This describes 0.1.0. [Receiver grants](receiver-grants.md) have replaced its write path.

The [audit](audit.md) left two redirects above 5 s, and a search for unchecked cases found reads that failed without any fault.
All runs are on one machine, in network namespaces, with `tbf` for rates and `nftables` for loss. TCP used BBR, and the kernel refused
another algorithm. Writes were traced with a temporary list of events for each slice. Other load ran beside most of these runs.

## Several silent servers

`overload --seed 93 --stopped-domains 3` cuts off or pauses half of six overloaded servers. The guess was that they are detected one after
another. The trace confirmed it: a slice failed at its first, second and third server after 1.5, 3.0 and 4.5 s. That needs no overload,
so four unreachable candidates would break the limit of 5 s in an idle fleet. The guess was a third of the cause.

| Change, cumulative | Stops | Longest redirect on the wire |
|---|---|---|
| None | 3 | 5.8 s |
| Probe eight candidates after 0.75 s of silence; an overdue slice does not wait for the primaries' probes; a split does not move a redirect | 3 | 4.7 s |
| A spare must have answered within 250 ms | 4, then 18 | 3.8 s, then **5.0 s** |
| Redirect at 0.75 s instead of 1.5 s, also to full servers (**rejected**) | 15 | **5.2 s**, and a stall of 5.2 s |
| Instead: slices count a quarter in the window while a server is filling | 15 | 3.3 s |

- In a full fleet, the only server without congestion is the unreachable one. So waiting slices moved *to* it, and became redirects.
- Four good samples hid the remaining cause. The slow stops all came 0.2 to 0.4 s into the burst. The windows then held 0.2 s of writes at the
  speed of memory, which is seconds of disk time. An earlier redirect cannot help, because the time is bytes divided by the disks' rate.
- A shorter window period for everybody would also have shrunk the pushes of healthy fleets. A fixed threshold of dirty bytes would be
  on for long periods with 100 GB buffers. Neither was built. The signal compares the free space with 0.4 s of recent pushes.

## A saturated client link

Eight applications write through 20 Mbit/s. `ss` showed that most connections carried about 150 KB/s, but those that opened after
the link was full carried 20 KB/s: their minimum RTT included the queue, and they kept three or four packets in flight. One push of 128 KiB then
takes 6 to 9 s, and it is the application's whole window. It was not repeated elsewhere, because a slice moved only once, and because every other
push also took over 0.5 s, so no spare had headroom.

| Change, cumulative | Runs without and with a kill | Longest stall without a fault | With a kill: redirect, stall |
|---|---|---|---|
| None | 8 | 10.7 s | 5.4, 8.1 s |
| The stall timeout is three times the recent latency; each sent copy may be repeated | 4 | 4.1 s | 5.5, 8.0 s |
| The minimum window shrinks with the latency, to 32 KiB | 10 | 3.4 s | 3.5, 3.5 s |
| The latency is the lowest of three servers (below) | 10 | 2.5 s | 2.6, 3.8 s |
| The same with blocks of 128 KiB, which no window can divide | 10 | 2.7 s | 4.7, 4.7 s |

Repeating pushes alone did not work, since each spare was a new and therefore slow connection. The cause was the standing queue: sixteen
copies of 128 KiB are five times what the queue held. The last row is why the guarantee asks for 5 Mbit/s for each application, twice this rate.

The audit then suspected that the smaller window slows a cold start, where pushes are slow for lack of compiled code. The longest write of a new
client with TLS, on new servers of 0.1.0 with six cores:

| Minimum window | Cold start, three runs | Saturated link: longest redirect, stall |
|---|---|---|
| `afa9f5d` | 3.3, 3.7, 2.6 s | 5.4, 10.7 s |
| Never shrinks | 2.8, 2.7, 3.2 s | |
| Shrinks at once (chosen) | 3.8, 3.2, 3.9 s | 2.6, 3.8 s in 10 runs |
| Shrinks after 3 s without a fast push (rejected) | 2.2, 3.0, 3.0 s | 4.1, **5.0 s** in 12 runs |
| Shrinks 3 s after the window was last empty (`8345b95`, reverted) | 3.1, 2.3, 4.2 s | 3.6, 3.6 s in 12 runs; stalls of **2.5 to 8.0 s** in the audit, against 1.2 to 2.0 s |

The cold figures overlap, and both delayed variants lose the margin on the link. My twelve runs shared eight cores and missed that. In the
audit's runs `afa9f5d` also took up to 5.4 s when cold, so a cost of the smaller window, of up to a second, is neither shown nor excluded.

## One server with a slow link

One of six servers is limited to 1 Mbit/s for 30 s under `record-load`, some of whose clients use `replication=server`.

| Change, cumulative | Longest `replicated` write in each run |
|---|---|
| None | 18.9 s |
| The changes above, with the lower quartile of the last eight pushes as the latency; a slow confirmation is replaced | **31.5**, 11.3 s |
| The lowest latency of the last three servers; an overdue copy leaves a stalled queue | 7.7, 6.7, 7.8, 5.6, 6.1 s |
| Forwarded pushes are not samples | 5.2, 4.3, 5.2, 6.8, 3.1, 8.3 s |
| A forwarded push does not mark its first server as stalled, and is not forwarded to a stalled one | 3.2, 3.1, 3.1 s |

My adaptive timeout made this case worse at first. I blamed a quartile of samples that all came from the slow server, and replaced it, but the
timeout stayed at 6.1 s. That is three times the forwarder's timeout of 2 s: healthy servers looked slow because they forwarded to the slow one.
With 30% loss instead, writes now take at most 3.9 s, but one job's waits summed to 5.5 s. The limits of 5 s do not cover such a server.

## Reads that failed while every server was up

| Bottleneck | Before | After | At the bottleneck's rate |
|---|---|---|---|
| 20 Mbit/s, 32 readers, 400 MB | 8 of 8 jobs fail | 254 s, 1.58 times the bytes | 160 s |
| 100 Mbit/s, 128 readers, 1.9 GB | 32 of 32 fail | 228 s with a restart, 1.49 times the bytes | 150 s |
| Three disks of 5 MiB/s, 128 readers, 3 GB | 19 of 32 fail | 215 s | 191 s |

Requests hit `request-timeout` while their responses were arriving, or the server's 20 s limit on a wait for memory. Each such failure charged
the whole wait to `read.timeout`.

| Option | Verdict |
|---|---|
| Suspend the timeouts whenever any response arrives | Rejected: other readers' traffic would hide a hung request. Only a frame that spans a whole tick of 250 ms counts. |
| Never leave a connection that progresses | Rejected: a reader would stay with a server at 1 Mbit/s. It leaves after 2 s if no other connection has a backlog. |
| Try the other replica after each 30 s | 301 s and 1.87 times the bytes in the first row. It is now skipped if that replica is slow too. |
| A refusal that means "busy" | Not built: the request loses its position, and a queue at the disk still hits `request-timeout`. |
| Progress keepalives | Chosen. A request opts in, because a client of 0.1.0 abandons it after 30 s, and serving it later would waste the disk. |

The first version also reported progress while a disk hung, because reads from memory still completed. The audit measured a failure after 134.7 s
instead of 120. Reports now stop when a disk operation is 4 s old: 119.96 s, and 222 s for the third row. Stopping only when a disk has completed
nothing for 4 s would tolerate slower disks, but one stuck operation would again extend the 120 s.

Reports start after 5 s, so that they do not lower `max_read_wait_s` in an ordinary upgrade. The bytes that a saturated link still carries twice
were not attributed; a repeated locate request has up to 1 MiB of inline blocks.

## Costs

`afa9f5d` and the result, side by side on 16 cores each, with the sides swapped between runs:

| | Before | After |
|---|---|---|
| `overload` without a stop, time to the last save | 16.3 to 18.8 s, mean 17.4 | 16.9 to 19.8 s, **mean 18.3** |
| `throughput --shape large`, job time | 1.79, 2.44, 1.91 s | 1.49, 2.44, 1.81 s |
| ... server CPU | 2.80, 3.64, 2.88 s/GB | 2.87, 3.68, 2.90 s/GB |
| `throughput --shape tiny`, job time | 2.02, 1.65, 2.04 s | 2.03, 1.59, 2.00 s |

Three runs of `upgrade` on 32 cores with `e1f16b5`, which did not alternate with the old code: added p99 0.068, 0.031, 0.037 s (noise 0.09, 0.10, 0.09 s), duration 51, 47, 44 s, longest read wait 0.01 s.
