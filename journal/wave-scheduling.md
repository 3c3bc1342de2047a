# When a wave starts

## Problem

On 400 servers, 383 s of an upgrade's 551 s were one timeout: each wave waited 20 s for standby loads that never finished
([time-breakdown.md](time-breakdown.md)). Waves also started under sustained overload. An operator could learn neither
whether an upgrade would start nor how long it would take.

## How early to order a successor

The real leader logic with modelled servers, in virtual time (`SuccessorOrdersTest`). A successor starts in 3 s, and a
handover takes 1 s. In the second column, the last ten servers need 7 s, as on a busy host.

| Waves that are ordered ahead | 1,000 servers, 60 waves | 20 servers, half of them slow |
|---|---|---|
| 1, the first plan | 182 s | 101 s |
| 3 | 66 s | 39 s |
| 3 at the start, then up to 8 (chosen) | 66 s | 24 s |

One wave of notice is too little as soon as a wave is shorter than a start. Each host runs one successor however early
it is ordered. The window grows from three, because the first wave waits for its successors, and on a shared machine
eight waves' starts would slow those. A window by time was not built: it shrinks when a wave is slow, and would cancel successors.

A new leader derives the orders before its first heartbeat, because a response without one ends the successor. A failed
successor pauses the upgrade without failing its step, since the server never stopped. A rollback goes on without the overlap.

## Each change by itself

```sh
bin/faro-bench upgrade --servers 10 --buffer-size 128m --read-delay 60s --period 30s --wave-size 1 --seed N
```

Servers and load shared three cores, which other builds and tests also used and often saturated. The runs did not
alternate, and there are fewer than three of each. **So the delays show nothing,** except that no target was met here:
the noise between undisturbed periods ranged from 0.13 to 2.0 s. No job failed or gave a wrong answer.

| Build, each with the changes above it | Seed | Upgrade, s | Added p99, s | Noise, s | Longest read wait, s | Hits (undisturbed) | Disk reads, MB/s |
|---|---|---|---|---|---|---|---|
| 0.2.1 | 1 | 176 | 0.63 | 1.70 | 0.79 | 91% (91%) | 0.39 |
| No wait for standby loads | 1 | 79 | 1.62 | 1.98 | 1.69 | 89% (97%) | 0.51 |
| | 2 | 103 | 1.85 | 0.46 | 1.42 | 86% (97%) | 0.54 |
| Standby loads limited to the outage | 1 | 86 | 2.35 | 0.24 | 2.21 | 89% (99%) | 0.42 |
| | 2 | 94 | 1.80 | 0.21 | 1.20 | 81% (94%) | 0.45 |
| Process overlap, which loads no standby runs | 1 | 52 | 1.44 | 0.76 | 0 | 98% (97%) | 0.03 |
| | 2 | 67 | 0.86 | 0.13 | 0 | 90% (93%) | 0.18 |

- Removing the wait halves the duration. Without the overlap it probably costs delay: the p99 is higher here, and doubled in
  [cache-policy.md](cache-policy.md#each-changes-gain-by-itself). That applies under a supervisor of 0.2.1, or with a restart delay.
- Limiting the standby loads to the mean reads of three wave durations saves a sixth of the disk reads, and **gains nothing in
  delay or hits**. Waves of 8 s made the limit about as large as the old early quarter. The limit is unknown, and so absent, in the first wave
  and under an external lock.
- The last build also has the other changes of 0.3.0 up to the overlap. Its waves took 2 to 7 s on these cores.

## Headroom

The old limit, a mean of 90% dirty, was where flow control holds a buffer, so overload never reached it. A lower mean
would not do: full servers block writers before the others fill, and the mean can stop at 65%, while `full-buffer`
must admit a wave at 74%. A wave now waits while over a third of the other servers, and at least two, are over 80% dirty.
One slow server therefore blocks no upgrade. The rule needs no new report, so it also holds for servers of 0.2.1.

Six servers with 32 MiB buffers and disks of 1 MiB/s got 2.4 MB/s each (`upgrade --mb-per-s-per-server 1.2`, one run of each).
0.2.1 started its first wave after 6 s. The new rule waited for 157 s, until the load had ended and its backlog had drained.
`full-buffer` was not rerun.

## The dry run

It has its own method: a leader of 0.2.1 would ignore a flag, and start the upgrade. Estimates are the mean of the finished
waves without the first, plus the first wave's dirty bytes over its disk bandwidth. Without any finished wave they assume 3 s.
On an idle cluster of four servers and three coordinators, the first estimate and the upgrade were both 23 s.

## Void runs

`offered_load_ratio` counts the bytes that servers received. Runs that keep up have 1.05 to 1.07, because of failed and
speculative attempts and block headers. A void run keeps its exit code, because the compatibility checks use
the scenario for its answers, on machines that are too small for its load.

## Replaced tests

`DiskPacerTest.waitsForACacheHandoffUpTo20Seconds` went with the wait.

## Admission conditions in 0.3.0

| Condition | Detail |
|---|---|
| Repair has finished | The servers to be restarted have seen the last failure, and report no under-replicated bytes except those of recent writes. A server copies these during its drain, before it exits or its lock is reported as drained. |
| The other domains have headroom | At most a third of their servers, or a single one, are over 80% dirty, where flow control sets in. On average they are at most 90% dirty. A tenant with over a quarter of a buffer does not count, because flow control slows it first. With only the default tenant, that holds for an application. |
| Reads with `disk` durability can wait for another restart | Only without that overlap. No open read of an application with stored data has already waited for a server. While any application runs, a new leader first waits for their reports: 7 s plus the report interval after the last server has reconnected. To proceed without such a read, end or evict its application. |

New partition groups avoid the earliest of those waves, up to a quarter of the servers. If dirty and unread blocks fill over half of the
  fleet's buffers, they avoid only the next wave.

## Domains of whole waves

Equal domains waste waves above 400 servers: 420 need 40 waves, and 1,000 need 60, because each domain's last wave is partial. A partial wave takes nearly as long as a full one.

| Option | Waves for 420; 1,000 | Why not, or why |
|---|---|---|
| Equal domains | 40; 60 | At 4.7 s a wave, 1,000 servers cannot finish in 300 s. |
| One domain for each 20 servers | 21; 50 | After a rollback, a leader of 0.2.1 indexes an array of 20 by the domain. |
| **Fill one domain's wave before another's begins** | 21; 50 | Chosen. Domains differ by up to 20 servers, and subsets already follow their sizes. |

Above 400 servers, racks no longer line up with domains. With 25 racks, that lowers the share of pairs that differ in both from at most 95% to about 91% (computed). Existing servers keep their domains.
