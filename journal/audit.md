# Independent check of the promises

The checker, the `faults` scenario and this review were written without writing any production code.
The promises come from the requirements, the protocol's invariants and `docs/`.

## How a history is checked

| Question | Options | Choice |
|---|---|---|
| Who says that a block is saved? | The client's listener; crash a server and look for loss; read the wire | The wire. `AcknowledgementTap` parses the frames with its own decoder, so a missing acknowledgement shows in every job, without a crash at the right moment. It has to trust a server that says it forwarded or synced a block; the crash faults cover that. |
| What is recorded of the data? | Every record; a length and CRC32C for each attempt and partition | The summary. It does not depend on block boundaries, and detects missing, repeated, reordered and foreign bytes. |
| Which errors are allowed? | A model of the placement; an impact for each fault | The impact. A model would repeat Faro's logic. The price is that a `disk` job may report a loss after any one server's erasure, even if it had no block there. |
| How are partitions injected? | A proxy; a decorated `Network` in each process | The decorator, which needs no advertised addresses. It holds bytes back and delivers them afterwards, as TCP does, so late pushes arrive too. |
| How is power loss injected? | SIGKILL; truncate what was not synced | Both. SIGKILL keeps the page cache, so it cannot show a missing `fsync`. |
| What is a job's delay? | The difference to an undisturbed run; all time spent waiting for Faro | All waiting time that overlaps the fault, so the figures are upper bounds. |

Bit flips on disk are latent until they are read. The harness therefore makes all jobs read before the
next fault, which would otherwise destroy the second copy.

## What the check found

The first three runs (87 faults, 9,661 jobs) had no wrong answer and no unsafe acknowledgement, but five
violations. Each was fixed in the system, and seeds 1 and 2 then passed with the same faults and limits.

| Finding | Evidence | Cause | Fix |
|---|---|---|---|
| A false `DataLossException` | `disk` jobs under `network_bit_flips`, seeds 1 and 2; in seed 1 a read of the same block succeeded 7 s later | Two checksum failures in transit counted as two answers without the block | Only a server that omits a block is evidence of loss |
| A replicated read waited 5.5 s for a crashed server | `power_loss` after single-copy writes, seed 1 | Repair may use six live candidates, and the reader searched five at once | The reader searches seven live candidates past the hint |
| A replicated read waited 19.9 s | `network_bit_flips`, then `power_loss`, seed 2 | Diagnosed from the code: a flipped header length made a server wait for bytes, while keepalives hid the stall. The reader did not ask again the servers that repair had filled meanwhile. | The frame prefix has its own checksum; a waiting reader repeats its requests |
| Blocks could keep one copy without any repair | Review only | Clients still write to a server that only the coordinators cannot reach. Its later loss did not change the cluster map. | Holders recheck the groups that grew beside a dead candidate |

Also reported: a fetch waited 20 s for a hung disk, and blocks on a failed disk counted as absent. Both are
fixed ([reader-search.md](reader-search.md)). That nothing scrubs the disks is a documented limit.

The check itself had one weakness. It excused the losses of every job that overlapped an erasure *or its
recovery*, and so missed the skipped `fsync` below when a power loss followed an erasure. A fault now
records the time of its last damage, and excuses no later job.

## Deliberate defects

Each was applied to a copy of commit `8d535cc`. The simulation ran 100 seeds. `faults` ran the five
faults of `FaultsIT` on three servers. Without a defect, both had no violation.

| Defect | Broken promise | Failing simulation seeds | Violations in `faults` |
|---|---|---|---|
| The writer accepts one memory copy | `SAVED_MEANS_ACKNOWLEDGED` | 100 | 691 |
| Segments are not synced | `SAVED_DATA_SURVIVES` | 20 | 0 (see above); 8 with `--kinds power_loss` |
| A planned stop does not flush | `SAVED_DATA_SURVIVES` | 9 | 78 |
| The reader delivers duplicates | `EXACTLY_ONCE` | 77 | 945 |
| A refused commit replaces the accepted one | `ONLY_COMMITTED_DATA`, `EXACTLY_ONCE` | 99 | 3,190 |
| Missing blocks end the read normally | `EXACTLY_ONCE` | 18 | 273 |
| A stream is complete without its last block | `EXACTLY_ONCE` | 65 | 412 |

`HistoryCheckerTest` also breaks each promise in a constructed history.

## Known bugs of other services

| Bug | Kind | Tests |
|---|---|---|
| CELEBORN-2639 | A location is omitted after concurrent splits | Splits allocate nothing. `ClientReadTest.reportsTheLossOfAnySingleBlockBeforeTheFirstByte` and `findsBlocksOnAServerThatTheHandleDoesNotList`; the simulation and `faults` split hot groups |
| CELEBORN-890 | A push is acknowledged while its file is sealed | `AppendDuringStopTest`, on real threads; `PlannedRestartTest` |
| CELEBORN-1506 | An attempt commits before a retried push | `ClientWriteTest.commitWaitsForTheRetryOfARejectedPush`; `SAVED_MEANS_ACKNOWLEDGED` on every attempt of every history |
| CELEBORN-2467 | Each replica relies on the other | `PlannedRestartTest.serversWhoseFlushesFailDoNotRelyOnEachOther`; `RepairTest.decommissionLeavesTwoCopiesOnOtherServers`; the fault `decommission` |
| CELEBORN-182 | Cleanup deletes data at a planned stop | `PlannedRestartIT`; `RecoveryTest.staysWholeIfShufflesAreDeletedAfterTheStop`; `StorageCrashTest`; the fault `all_servers_restart` |
| CELEBORN-701 | An older client omits a field | `EveryMethodIT` calls every method, with every role, without known fields and with an unknown one; `GoldenFilesTest` |
| CELEBORN-1036 | A request completes twice, and a task hangs | `ClientWriteTest.commitsEveryAttemptThroughRepeatedConnectionResets`; the simulation counts unreleased buffers; a job without an end is a violation |
| Uniffle 2684 | Paging repeats on a duplicate | `ReadTest.terminatesWhenDuplicatesSpanAPageBoundary`; `ClientReadTest.leavesAServerWhoseCursorDoesNotAdvance` |
| Uniffle 2631 | A retried commit changes a reader's expected set | `CommitDuringReadTest` |
| Uniffle 2284 | Assignment requests exhaust the driver | Tasks make none: `ClientLeaseTest.runsShufflesWithoutACoordinatorAndDeliversDeletionsLater`, the `split-storm` scenario; `ShuffleHandleTest.roundTripsInUnderEightyKilobytesAtAThousandServers` |

## Longer runs

All were on a shared 32-core machine whose load average was between 30 and 500.

| Commit | Run | Faults | Jobs | Violations |
|---|---|---|---|---|
| `0be1048` | Seed 11, 6 servers, stopped after 39 minutes | 125 | 14,024 | 0 |
| `51c3b4d` | Seed 12, 4 servers, stopped after 26 minutes | 86 | 9,313 | 0 |
| `51c3b4d` | Seed 21, 30 servers, whole-domain faults, twice | 11 each | 1,324 and 1,330 | 6 and 22 delays of 5 to 8 s, nothing else |

The 30 cold JVMs were short of CPU: jobs took 3 s before any fault. The same run on a quiet machine had no
violation. In the first two rows, the longest delay of a replicated job by a crash, pause or partition
was 3.0 s. No uninterrupted hour of `faults` has a verdict.

## Audit of `0245e99`

Wire format 1, disk format 1. `faults` ran with seeds 101, 102 and 103: 90 faults of 30 kinds, 17,274
jobs, 94,208 attempts and 69,438 complete reads. The three clusters had eight cores and the lowest
priority, at a load average near 180. The simulation ran 2,000 new seeds, from 500,001, with 60,512 jobs.

| Promise | Violations in `faults` | In the simulation |
|---|---|---|
| Saved means two memory copies or one disk copy | 0 | 0 |
| One saved attempt of each map commits | 0 | 0 |
| Saved blocks survive one failed domain and any planned restart | 0 | 0 |
| Each committed byte is read exactly once | 0 | 0 |
| No uncommitted or foreign data is read | 0 | 0 |
| A loss is explicit and names the partition | 0 | 0 |
| A read waits at most 120 s | 0 | 0 |
| Writes are redirected, and jobs delayed, by at most 5 s | **256** | 0 |
| No job fails | **310 jobs and 1 registration** | 0 |

Isolation and roles are checked by `EveryMethodIT` and `RequestTest`, not by histories. Spark jobs and TLS
were not run under these faults.

**This audit is not clean.** In seeds 101 and 103, leases expired under live jobs, which deleted their
data and failed them with an explicit error. The harness uses a `lease-timeout` of 15 s, and the first
expiry of each run came while every server was being restarted, so that no push renewed the lease. The
probable cause is that a failed renewal backs off for up to 10 s whatever the lease is, and that the lack
of CPU made handshakes time out. It was not proven. The default of 10 minutes has a wide margin, but the
option accepts 5 s. The backoff should be bounded by the renewal interval.

Most logged delays came when the harness made all jobs read at once after `disk_bit_flips`. The
registration timed out while the coordinators restarted. At normal priority and a load average near 30,
the kinds `disk_bit_flips`, `all_servers_bit_flips` and `all_coordinators_kill` had no violation with
seeds 101 and 102 (749 jobs). That is a shorter run under other conditions, and does not replace a repeat
of the audit on a quiet machine.

## After that audit

`0c93e37` bounds the backoff of a failed renewal by the renewal interval, which is at most a quarter of the lease.
These runs used the same checker, but the author of that fix started them. The audit's CPU starvation was not
reproduced, so they do not prove the cause of its lease expiries.

| Commit | Run | Machine | Violations |
|---|---|---|---|
| `0c93e37` | `faults`, seeds 101 to 103: 90 faults, 8,342 jobs | 32 cores, beside one build | 0 |
| `56eb5d4` | `faults`, seeds 111 to 113, for 25, 18 and 25 minutes: 271 faults, 24,817 jobs | 8 idle cores each | 0 |
| `56eb5d4` | Simulation, 10,000 seeds from 20,001 | | 0 |
| `6064e0f` | Simulation, 10,000 seeds from 1 | | 0 |
| `6e264d0` | Simulation, 10,000 seeds from 1 | | 9, all delays of 5.0 to 7.5 s (`transport.md`) |
| `6e264d0` | Simulation, a power loss before each disk operation: 1,692 runs | | 0 |

In seeds 111 to 113, a crash, pause, partition or hung disk of one server delayed a replicated job by at most 2.5 s.

## Audit of `527a760`

Wire format 1, disk format 1. **No data promise was broken. The 5 s redirect is not met in an overloaded fleet.**

`faults` gained what earlier audits lacked: five partitions of coordinators, stops under fleet-wide overload, and Spark
jobs beside the recorded load (`--spark-jobs`). TLS needs only `--node-option`. The runs had eight cores of their own, and
the hypervisor stole at most 1.1% of a run's time. Each cluster had 6 servers and 3 coordinators.

| Run | Time | Faults | Recorded jobs | History violations | Longest redirect under overload |
|---|---|---|---|---|---|
| `faults --seed 8101` | 10 min | 37 | 3,506 | 0 | 1.1 s |
| `faults --seed 8104 --spark-jobs 3`, with TLS | 12 min | 37 | 4,747 | 0 | 2.8 s |
| Seed 8101, only the two kinds `*_under_flow_control` | 4 min | 17 | 1,604 | 0 | **5.4 s** |
| Seed 7002, the two kinds `*_under_overload` | 40 s | 2 | 95 | 0 | **8.5 s** |
| A mixed fleet with `64e59f7` | 4 min | 5 | 1,281 | 0 | |
| Simulation, 2,000 seeds from 740,001 | | | 62,836 | 0 | |
| Simulation with 30 servers, 60 seeds from 750,001 | | | 10,165 | 0 | |

The third and fifth runs shared the cores, which were then 60% busy. The mixed fleet started as `64e59f7`, with a
`record-load` of each build running throughout. Three servers were upgraded, one server of each version was killed, and
the upgrade was finished and then rolled back, coordinators included.

| Promise | Check | Result |
|---|---|---|
| Saved means two memory copies or one disk copy | Acknowledgements on the wire, for every attempt | Holds |
| Saved blocks survive one failed domain and any planned restart | Histories | Holds |
| Each committed byte is read once, and nothing else; no damaged data | Histories, with bit flips on disks and connections | Holds |
| A loss is explicit and names the partition | 1,410 failed reads, each explained by an erasure or corruption | Holds |
| No job fails; a read waits at most 120 s | Histories | Holds |
| One failure delays a replicated job by at most 5 s | Histories; the longest delay was 2.6 s | Holds without overload |
| Writes are redirected within 5 s | Histories; `overload_max_write_redirect_s` | **Not under overload** |
| Running jobs need no coordinator, and no lease expires meanwhile | Coordinators killed or cut off for longer than the lease | Holds |
| Spark answers correctly and recomputes only after a loss | 355 jobs; 17 maps were recomputed, all after damage to every server | Holds |
| Adjacent versions and old clients work together; a rollback keeps the data | The mixed fleet | Holds |
| Isolation, roles, key rotation, quota, secrets in Spark's log | `EveryMethodIT`, `RequestTest`, `SecurityIT`, `StartupIT` | Not in histories; not run by this audit |

### Redirects under overload

All disks write 6 MiB/s, eight applications write twice the size of all buffers (32 MiB each), and one server in six stops
when the mean is 70% dirty. A redirect lasts until its blocks are saved. The histories exempt these faults from the 5 s
limits, because flow control delays every job, here by up to 20 s.

| Commit | Write buffer | Stops | Longest redirect | Note |
|---|---|---|---|---|
| `059d342` | 32 MiB | 2 | 19.4 s | Cores saturated by other work |
| `059d342` | 32 MiB | 2 | 13.3 s | The same kinds and seed on idle cores |
| `5cd0c3c` | 4 MiB | 4, 2, 2 | 3.5 s, **5.4 s**, 4.7 s | Seeds 7002, 8101 and 8102 |
| `5cd0c3c` | 4 MiB | 5 | **7.0 s** | The client counted the redirected bytes |
| `5cd0c3c` with strict priority | 4 MiB | 7 | 3.7 s | The same client |
| `527a760` | 4 MiB | 2, 2, 17 | 1.1 s, 2.8 s, **5.4 s** | |
| `527a760` | 32 MiB | 2 | **8.5 s** | |

The first explanation was that the backlog exceeded the other servers' reserves plus 5 s of their disks, 166 MiB. That
became the documented bound, and the 4 MiB kinds were added to test it. **The bound was wrong.** The stop that took 7.0 s
redirected only 66 MiB, but 27 MiB of it to one server: a redirect goes to its group's other primaries, and when no server
has headroom it moves no further. Ordinary pushes could also take freed memory while a larger redirected one waited.
`527a760` gives redirected pushes strict priority. Seven stops suggested that this sufficed, and 17 showed that it does
not. The guarantee now excludes overload. The check keeps its limit of 5 s, so `faults` sometimes exits with 1; the 32 MiB
kinds missed it in every run, and run only when named.

### Review of the changes since `64e59f7`

No loss, wrong answer, use after free or unbounded wait was found by reading. One gap was fixed: an overdue redirect
could use a fallback server that was declared dead, whose later loss would have started no repair.

| Test or figure that was changed | As strict? |
|---|---|
| The test of redirected blocks' order was replaced by two | Not for `disk` durability or credits. `RedirectCreditTest` and `RedirectedPushTest` now cover them, and fail if a credit loses its flag. |
| `upgrade --burst-size` also starts 12 s after a mean of 65% dirty | Yes for the failed run, whose wave came 10.4 s after that point. Either rule also starts when the burst ends, so check the plot. |
| `full-buffer` fills with 300 applications | Yes, if `wave_dirty_fraction` is at least 0.9 |
| `split-storm` ignores requests between coordinators | Yes |
| `max_read_wait_s` omits waits for holders that are slow but up | No. It matches the guarantee, but is not comparable with earlier figures. Histories use their own clock. |

### Not checked

- The delays in the table of repairs. Tests check that each repair finishes, not when it starts.
- That writes leave a stopped server within 5 s while they cannot be saved elsewhere. Only scripted client tests cover it.
- Real processes with several servers in a domain, or real packet loss. Bit flips are injected above TLS.
- Spark with separate executors, or Spark 4, under these faults.
- Reads near the 120 s limit on real processes: the longest in the first two runs took 28 s.
- A change of the wire or disk format, since both builds have format 1.

## Audit of `6f3b31e`

Wire format 1, disk format 1. **No data promise was broken. Under overload, the blocks of a stopped server are now saved
elsewhere within 5 s, with one miss of 5.05 s. Other writes still wait for flow control for longer. The audit is not clean:**
the table lists the runs that exited with 1.

Each cluster had 6 servers and 6 cores of a busy 32-core machine, unless stated. `faults` again includes the two kinds
`*_under_overload`, with their workloads and limits unchanged.

| Run | Faults | Recorded jobs | Result |
|---|---|---|---|
| `faults`, seeds 8101 and 9201 | 78 | 6,590 | No violation |
| `faults --seed 9202 --spark-jobs 3`, with TLS and two executor processes | 39 | 5,148 | **Delays of 5.4 and 6.6 s** in the first 13 s |
| The overload kinds: seed 7002 with 32 MiB write buffers, seed 8101 with 4 MiB | 38 | 3,759 | No violation |
| All four overload kinds, seed 9205 | 12 | 1,231 | **One application saved nothing for 5.08 s** |
| `faults --seed 9206 --servers 24`, so some domains have two servers; 18 cores | 10 | 1,509 | No violation |
| A mixed fleet and clients of `64e59f7`, as in the previous audit | 5 | 1,055 | No violation |
| One of three servers down for 110 s, and for 135 s | 2 | 611 | No violation |
| `overload`, ten runs | 31 | | **Four exited with 1**; see [below](#variations-of-the-burst) |
| Simulation, 2,500 seeds from 910,001 | | 76,781 | No violation |
| Simulation with 30 servers, 60 seeds from 920,001 | | 23,305 | **Seeds 920,030 and 920,039 timed out** |

- In seed 9202 the executors were still starting, and the median wait was 2.4 s before any fault. The same two faults and
  targets on 12 cores gave a median of 0.05 s and delays of at most 0.5 s. That points to CPU starvation, but does not replace the run.
- The two simulation seeds hit the harness's limit of 60 simulated minutes. They upgrade 20 domains whose restarts take 90 s,
  with a wave every 271 s because of the pause for `disk` durability. Both pass in a copy with a limit of 120 minutes. The limit in the repository is unchanged.

| Promise | Check | Result |
|---|---|---|
| Saved means two memory copies or one disk copy | Acknowledgements on the wire, for every attempt and every block of a burst | Holds |
| Saved blocks survive one failed domain and any planned restart | Histories | Holds |
| Each committed byte is read once, and nothing else; no damaged data | Histories, with bit flips | Holds |
| A loss is explicit and names the partition | 2,006 failed reads in the three full runs, each explained by an erasure or corruption | Holds |
| No job fails in an upgrade | Histories | Holds |
| A read waits at most 120 s | A read succeeded after 110.0 s; in the longer outage, 16 failed as unavailable within 119.9 s | Holds |
| One failure delays a replicated job by at most 5 s | Histories; at most 2.9 s in seeds 8101 and 9201 | Holds without overload, except in seed 9202 |
| Writes are redirected within 5 s | The wire: at most 2.2 s in the 62 stops under overload of `faults` | Holds there; 5.05 s with 64 applications |
| Writers make progress within 5 s of a stop | The wire and histories | **Not under overload** |
| Running jobs need no coordinator | Coordinators killed or cut off for longer than the lease | Holds |
| Spark answers correctly and recomputes only after a loss | 302 jobs; 16 maps were recomputed, all after a loss | Holds |
| Adjacent versions and old clients work together; a rollback keeps the data | The mixed fleet | Holds |

### Timing redirects on the wire

`f40a7ea` gave clients a write window, and the client's own figure fell from 8.5 to 2.1 s. But that figure starts when the
client notices a lost copy, and omits blocks outside the window. `StopEffect` therefore times the acknowledgements that
`AcknowledgementTap` sees, from the moment of the stop:

| Figure | Meaning | Limit |
|---|---|---|
| Redirect | Until each block that was sent to the stopped server is saved | 5 s |
| Application stall | The longest time in which an application has no block saved, which covers the blocks outside its window | 5 s |
| Attempt stall | The same for one map attempt | None |

| Client and server | Bursts | Client's figure | Redirect | Application stall |
|---|---|---|---|---|
| The client of `1d3ebd1`, without the window | 2 of `overload`, 2 cores | 11.6 s | 32.7 s | 12.7 s |
| `f40a7ea` | 2 of `overload`, 2 cores | 0.7 s | 8.7 s | 3.5 s |
| `f52e876` | 63 of `faults` | 3.0 s | 3.1 s | 4.1 s |
| `6f3b31e` | 62 of `faults` | 2.2 s | 2.2 s | **5.08 s** |

So `f40a7ea` had moved part of the wait out of the metric. Traces of single blocks showed three causes, which the next two
commits address ([flow-control.md](flow-control.md)):

- A block that the stopped server had acknowledged became a redirect only after its other copy had waited in an ordinary queue.
- A copy that left a paused server's queue before the silence timeout never became one.
- An application could wait 33 s for one credit, which blocked its whole window.

`f52e876` had no violation with seeds 8101, 9102 (TLS, 324 Spark jobs), 7002, 8101 (the 4 MiB kinds) and 9105. Seed 9101 was
stopped after two minutes, when `6f3b31e` replaced that commit. Of four runs of `overload` on it, the one with 64 applications
failed with a stall of 32 s. `faults` ends the overload when it releases the server, so
only 43 of the 62 stops on `6f3b31e` lasted 5 s or more. `overload` keeps the disks slow throughout.

The first version of this check was wrong: it took a block for never saved if a repeated push was refused after the saving
acknowledgements. The earlier save now stands, and no block may lack one. The product's author reviewed that change. The
figures of that version are omitted here, because some were inflated; all 14 runs with it, before `f52e876`, exited with 1.

### Variations of the burst

`overload --seed 93` keeps the server down for 8 s. A *window* belongs to one application in one client. The base case has 8
applications, 2 clients and 192 MiB of buffers. Figures are maxima; those in parentheses are of the same burst without a stop.

| Variation | Stops | Redirect | Application stall | Attempt stall | Stop to last save |
|---|---|---|---|---|---|
| Base, 16 windows | 6 | 2.6 s | **6.6 s** (2.5) | 10.1 s (7.3) | 17.5 to 20.1 s (16.5 to 17.8) |
| `replication=server` | 3 | 2.4 s | 3.4 s (1.7) | 7.7 s (4.8) | 18.5 to 19.5 s (18.0) |
| `disk` durability | 3 | 2.2 s | 3.4 s (2.0) | 7.1 s (3.8) | 14.3 to 19.7 s (11.5) |
| Stop 15 s after the buffers filled | 2 | 1.3 s | 1.9 s | 7.5 s | 24.8 to 25.0 s |
| 32 windows | 3 | 2.6 s | 3.4 s (1.6) | 9.3 s (6.6) | 29.4 to 32.4 s (27.8) |
| 64 windows | 3 | 3.4 s | 4.0 s (1.7) | 21.5 s (10.3) | 30.7 to 33.4 s (30.5) |
| 128 windows | 3 | 3.0 s | 4.7 s (**5.5**) | 25.8 s (29.6) | 31.3 to 33.4 s (32.9) |
| 256 windows | 3 | 3.4 s | 4.5 s (1.8) | 32.3 s (19.0) | 34.6 to 38.5 s (30.4) |
| 64 applications, 128 windows | 3 | **5.05 s** | **21.0 s** (9.4) | 33.8 s (16.6) | 33.1 to 38.8 s (26.9) |
| Server and storage of `64e59f7` | 2 | **8.9 s** | **5.9 s** | 12.1 s | 19.8 to 20.9 s |

The rows from 32 to 128 windows shared their cores with the end of seed 9202 and the mixed fleet. With more windows each attempt
writes less, 2.3 MiB at 256, so these runs establish no bound on the number of windows. The late stop's burst is twice as large
as the base, and those with more windows 1.5 times. With `disk` durability
the client's figure reached 4.8 s, because it also counts repeats of slow syncs.

The window does not shorten the waits of other jobs. With seed 7002, 14% of the write waits of recorded jobs under 64 KiB
exceeded 5 s, and the longest took 18.2 s. On `1d3ebd1`, whose run failed with a redirect of 14.8 s, it was 22% and 17.8 s.
Those jobs share applications with larger ones.

### Review of the changes since `1d3ebd1`

No loss, wrong answer, leak or hang was found by reading. Two risks were not measured. The window's target delay equals the
stall timeout, so a client that its uplink limits may repeat pushes. And `flushWaitingApplications` attaches a discarded
future to each dirty run of a waiting application on every check, which stays on the heap until the run is flushed.

| Test that was changed | As strict? |
|---|---|
| `sharesTheWindowAmongManyServers` was removed | Yes. `WriteWindowTest` bounds the bytes in flight, and three of its tests fail without the window. |
| `movesAnOverdueRedirectBeyondThePinnedServers` writes 300 instead of 3,000 bytes | Yes. It fails with three candidates, and without the second move. |
| `UpgradeScenarioIT` moved into `ScenarioIT`; `RedirectedPushTest` became `CreditTest` | Yes, the assertions are the same |

Nine of ten mutations of `f52e876` failed a test. Removing the call of `prioritizeSync` from `PushService` failed no unit test of the server.

### Not checked

- Spark 4 under faults: the scenario's job is built for Scala 2.12, and failed with `NoSuchMethodError`. That trial, on
  `886ab86` and three cores, also had a delay of 5.7 s.
- Overload with buffers above 32 MiB, more than six servers, or several servers stopped at once.
- The delays in the table of repairs, real packet loss, a client limited by its uplink, and a change of format.
- Isolation, roles, key rotation, quota and the limit of open files. They have integration tests, which this audit did not run.

### Follow-up on `64465b3`

This commit replaces `flushApplications` with `startFlush`, and raises the simulation's `WAIT_LIMIT` from 60 to 120 minutes.
Each command ran once, on 6 cores of the same busy machine, and exited with 0. **These passes do not cancel the failures
above:** the commit does not address the stalls of 5.08 s (seed 9205) and 6.6 s (`overload --seed 93`), and the run with 64
applications and seed 9202 were not repeated.

| Run | Faults | Recorded jobs | Result | Longest redirect, application stall, attempt stall |
|---|---|---|---|---|
| `faults --seed 8101` | 39 | 3,674 | No violation; the checker accepts its 760 failed reads | 2.1, 3.0, 8.2 s |
| All four overload kinds, seed 9205, `--duration 4m` | 14 | 1,600 | No violation; too short for the target of 20 faults | 2.3, 3.8, 11.9 s |
| `overload --seed 93` | 4 | | No violation | 2.8, 3.5, 12.3 s |
| Simulation with 30 servers, 60 seeds from 920,001 | | 27,856 | No violation, with the raised limit | |
| Simulation, 1,000 seeds from 930,001 | | 30,906 | No violation | |

Under overload, recorded `replicated` jobs were still delayed by up to 16.8 s.

Reading found no bug in `startFlush`. It marks the same runs as due, because `markDue` acts only on waiting runs, and it creates
no future, which removes the heap growth noted above. It no longer catches `StorageException`, which `dispatch` does not throw.
`CreditTest` covers the flush and passes. No test checks that futures do not accumulate.

| Test that was changed | As strict? |
|---|---|
| `WAIT_LIMIT` | **Not quite.** The history checks, including the limits of 5 and 120 s, are unchanged, and a permanent hang still fails. But the limit applies to every wait of the harness, so a repair, decommission or job that takes 60 to 120 minutes no longer times out. Only upgrades need more: 20 waves of 271 s take 90 minutes. A limit for upgrades alone, computed from the wave count, would be stricter. Seeds 920,030 and 920,039 pass because of the limit, not because upgrades became faster. |
| `FileDescriptorExhaustionIT` waits for two followers before the fault (`e7a979f`; read, not run) | Yes, for the failed save of a vote: the fault and the assertions are the same. Exhaustion while a coordinator joins, which the test reached only by a race, is not covered. |

After this review, the limit returned to 60 minutes. Only an upgrade of more than 12 waves with 90 s restarts
gets more: 5 minutes for each wave, also when no application has `disk` durability.

## Gaps of the audit of `6f3b31e`

These runs used `3335306` and `3c44644`, on ten cores of a busy machine.

### The delays of seed 9202

**The guess of starting executors was wrong: the cause was the JDK's TLS in cold JVMs.** Spark had run 20 jobs before the load started.
The first 20 s of that seed were repeated, with `full_disk` only, on four cores so that the delay reproduces. One run on six had 3.2 s.

| Variant | Longest delay of a replicated job during a fault | Runs that exited with 1 |
|---|---|---|
| Spark and TLS | 11.7, 8.1, 5.5, 10.9, 8.8, 12.4, 8.7, 10.0 s | 7 of 8 |
| Spark without TLS | 0.5 s | 0 of 1 |
| TLS without Spark | 5.3 s | 0 of 1 |
| Both, with a compile threshold of 2% for the JDK's ciphers | 2.6 s | 0 of 1 |
| Both, with 20,000 small AES-GCM operations at each start | 3.1, 8.5, 7.6 s | 2 of 3 |
| Both, with BoringSSL in the nodes and the recorded clients | 0.7, 0.9, 0.6 s | 0 of 3 |

With TLS, `schedstat`
showed all cores busy, 55% of that time in JIT compilers, and the I/O threads in the run queue for 85% of the time in which they were
runnable. Their top frame was GHASH, with 2.1 of 10.4 s. It runs in software until C2 has compiled its caller: a new JVM on idle cores
processed its first 45 MB at 60 MB/s, and the rest at 1,800 MB/s. No handshake timed out. The test was right, and its workload and limits are unchanged.

The two runs that passed with 5.3 and 5.5 s exposed **a gap in the checker**. It does not add up a job's waits during overlapping faults, and
took a fault that started in the millisecond of the previous one's end for overlapping. That was common in `faults`, so earlier audits often
checked only single waits; the maxima that they report are sums, and stand. Such faults now count as separate.

### Repair delays

Each row used a new cluster of six servers with the default timeouts, and one run. The time ends when a server receives the first copy.
The other holder was then killed, and the shuffle read.

| Failure | Documented | Measured |
|---|---|---|
| Power loss; empty disks; old disks | At registration | 1.7, 1.7, 1.3 s after the server was ready |
| Paused; killed | 10 s | 10.8, 11.0 s |
| No return from a planned restart | 5 minutes | 301.2 s |
| Declared dead, took writes, killed | Within 20 s | 4.5 s |
| Both disks fail; both hang | First failed operation; 20 s | 2.6, 21.8 s |
| One of two disks fails; hangs | The same | 0.1, 20.1 s until the repair was logged; the copies went to the other disk |
| Corrupt blocks | When read | Before the read only those that recovery found; more after it |

Every read was correct, except in the last row, where it failed as unavailable: the first read had not chosen every corrupt copy, so some
remained. With 16 MB, the disk rows made no copy at all, because the server had every block in its cache and served it from there. They use 200 MB.

### A saturated link

One client wrote for 15 s at the rate of a `tbf` queue on the loopback device of a network namespace, once without a fault and once with a kill.

| Link | Applications | Copies sent, without a fault | Redirect | Application stall, without and with the kill |
|---|---|---|---|---|
| 1 Gbit/s | 1 | 2.00 | 0.5 s | 0.2, 0.1 s |
| 100 Mbit/s | 1 | 2.18 | 0.8 s | 0.8, 0.7 s |
| 100 Mbit/s | 8 | 2.40 | 4.3 s | **6.9**, 4.2 s |
| 20 Mbit/s | 1 | 2.41 | 1.4 s | 1.9, 2.0 s |
| 20 Mbit/s | 8 | 2.47 | **11.4 s** | **11.0, 11.4 s** |

All data was correct. A slow link repeats up to 24% of the pushes, and the limits of 5 s need bandwidth as well as CPU.
The kernel has no `netem`, so packet loss remains unchecked.

### Spark 4, larger buffers and several stopped domains

Spark 4 had no violation under a kill, an upgrade and an erasure, once its job no longer depended on Scala 2.12. `overload --seed 93` gained
`--stopped-domains`; the [table below](#overload) has the runs. A power loss of two domains at once failed four of eight jobs with
`DataLossException` and gave no wrong answer. That is the documented limit, and that run exited with 1.

## Audit of `6f25c84`

Wire format 1, disk format 1. **No data promise was broken in any run. The runs that failed in the previous audit pass with their seeds,
workloads and limits. The audit is still not clean:** [three results](#results-above-5-s) exceed 5 s. The burst on servers of `64e59f7` was not repeated.

Each cluster had six cores of its own, beside three or four other clusters. Each command ran once on each commit. Two earlier candidates,
`2f47cf0` and `60d7423`, failed and were replaced; their runs are listed too.

| Run on `6f25c84` | Faults | Recorded jobs | Result |
|---|---|---|---|
| `faults`, seed 8101 and the new seed 29573 | 78 | 6,984 | No violation |
| `faults --seed 9202 --spark-jobs 3`, with TLS and two executor processes | 39 | 4,613 | No violation |
| The same with Spark 4 and the new seed 84127 | 39 | 3,824 | No violation |
| The four overload kinds, seed 9205; the two `*_under_overload`, seed 7002 | 29 | 3,342 | No violation |
| `--kinds hung_disk --disk-fraction 1`, seeds 9202 and 66301 | 16 | 1,418 | No violation |
| A mixed fleet, clients of both versions and a rollback to `64e59f7`, with TLS | 5 | 1,434 | **Three writes of 5.4 to 5.6 s**, before the first upgrade |
| `overload`, twelve runs | 36 | | **One exited with 1** |
| Simulation: 2,500 seeds from 1,490,001; 60 with 30 servers from 920,001 | | 101,660 | No violation |
| Simulation, a power loss before each disk operation: 1,092 runs | | 15,310 | No violation |
| `SecurityIT`, `EveryMethodIT`, `RequestTest`, `TlsTest`, `StartupIT`, `FileDescriptorExhaustionIT` | | | All 35 tests pass |

| Promise | Evidence | Result |
|---|---|---|
| Saved means two memory copies or one disk copy | Acknowledgements on the wire, for every attempt and every block of a burst | Holds |
| Saved blocks survive one failed domain and any planned restart | Histories | Holds |
| Each committed byte is read once, and nothing else; no damaged data | Histories, with bit flips on disks and connections | Holds |
| A loss is explicit and names the partition | 2,632 failed reads in the four full runs, each explained by an erasure or corruption | Holds |
| No job fails in an upgrade | Histories | Holds |
| A read waits at most 120 s | Histories. On `2f47cf0`, with the same reader: outages of 110 and 135 s | Holds |
| One failure delays a replicated job by at most 5 s | Histories; at most 3.1 s | Holds |
| Writes are redirected within 5 s | Histories; the wire, at most 2.9 s when one server stops under overload | Holds, except as [below](#results-above-5-s) |
| Running jobs need no coordinator; data is deleted only on order or expiry | Coordinators killed or cut off for longer than the lease | Holds |
| Spark 3.5 and 4 answer correctly and recompute only after a loss | 506 jobs; 28 maps were recomputed, all after a loss | Holds |
| Adjacent versions work together, also with two TLS providers; a rollback keeps the data | The mixed fleet | Holds |
| Isolation, roles, key rotation, host names | The tests above | Holds |
| Repair starts as documented | [Repair delays](#repair-delays), on `3c44644`. On `60d7423`, one repair under overload took 6 s. | Holds |

The report of seed 84127 lists 9.9 s under `leader_pause`. That write started 4 ms before the next fault erased every server.

### Results above 5 s

They are judged against `docs/guarantees.md` as it was at `6f25c84`. The requirement of 5 s is stated for planned upgrades.

| Result | The requirements | The documented guarantees |
|---|---|---|
| Three of six overloaded servers are cut off at once: a redirect takes 5.66 s. The run exits with 1. | Not broken: no planned stop. A planned restart of three took 2.0 s. | Not broken: overload is excluded |
| The client of `64e59f7` waits 5.4 to 5.6 s in its first 7 s with TLS, without a fault. The check exits with 1. | Not broken by this commit: every node was still `64e59f7`. The timing matches [its cold TLS](#the-delays-of-seed-9202). | The same |
| Eight applications saturate 20 Mbit/s, and a server is killed. On `60d7423`, whose client is the same, the redirect took 5.5 s. One run on `6f25c84` had no block to redirect, but a stall of 8.8 s. | Not broken: no planned stop. One with a planned stop took 3.6 s. | **Broken as written:** the limit named only CPU. It now names bandwidth too, which narrows the guarantee and fixes nothing. |

Under overload, recorded jobs still wait for flow control for longer than 5 s. The histories exempt those faults.

### Overload

`overload --seed 93`. Each cell has the longest redirect on the wire and the longest application stall, in seconds. Bold runs exited with 1.
The first two columns had five cores.

| Variation | `3c44644` | `ad8a753` | `2f47cf0` | `60d7423` | `6f25c84` | Longest attempt stall on `6f25c84` |
|---|---|---|---|---|---|---|
| Base | | | 2.9, 1.7 | 2.7, 1.7 | 2.3, 2.3 | 3.8 |
| 64 applications | | 3.5, 4.3 | **2.9, 5.9** | 2.0, 2.6 | 2.9, 3.1 | 5.2 |
| 128 windows | | 2.6, 3.0 | 3.0, 1.9 | 2.5, 1.6 | 2.2, 0.9 | 3.7 |
| 256 windows | | 3.2, 1.9 | 2.9, 1.5 | 2.0, 1.2 | 1.9, 1.0 | 4.0 |
| 32 and 64 windows | | | 2.7, 1.6 | 2.2, 1.5 | | |
| `disk` durability | | **3.1, 10.2** | **2.8, 3.7**; the client's figure was 8.5 | 2.3, 3.2 | 2.1, 2.4 | 3.2 |
| `replication=server` | | | 3.1, 1.3 | 2.2, 1.7 | 2.6, 1.9 | 3.6 |
| A stop 15 s after the buffers filled | | | 0.2, 0.7 | 0.3, 0.5 | 0.3, 0.5 | 3.6 |
| 128 MiB buffers | **5.3, 6.8** | **4.4, 5.7** | **2.3, 5.4** | 1.0, 2.6 | 2.0, 3.5 | 5.2 |
| Two of six servers; two of twelve | 3.5, 3.8; 2.7, 2.4 | | | | | |
| Three of six servers | **6.2, 4.7** | 4.3, 3.0 | 4.95, 2.9 | 4.7, 2.8 | **5.7, 3.6** | 5.1 |
| The default outages, with seeds 93 and 51877 | | | 2.6, 2.1 | 2.9, 2.1 | | |
| New seeds: 64 applications; `disk`; 128 MiB | | | | | 2.9, 3.0; 1.2, 3.1; 1.5, 2.0 | 4.7 |

Smaller blocks and windows make both figures easier to meet, so the wait could have moved elsewhere. It has not: the attempt stall fell from up
to 34 s to 5.2 s, and the time from the stop to the last save is similar. In the base case it is 19.4 to 23.3 s instead of 17.5 to 20.1 s,
with 64 applications 32.5 to 37.5 s instead of 33.1 to 38.8 s.

On `60d7423`, the [saturated link](#a-saturated-link) sent at most 2.15 copies. At 100 Mbit/s, redirects took at most 0.2 s and stalls 2.2 s.

### Other runs on the replaced commits

| Commit | No violation | Failed | Stopped for the next commit, without a verdict |
|---|---|---|---|
| `2f47cf0` | `faults` with seeds 8101, 62981, 35407, 9205 and the 4 MiB kinds; the mixed fleet with and without TLS; both long outages; 2,500 simulation seeds | See above | Seed 9202, two stopped domains, the simulation with 30 servers |
| `60d7423` | Seeds 8101 and 9205; both mixed fleets; 2,560 simulation seeds; the security tests | **Seed 9202:** a job waited 6.06 s in total during `hung_disk` | Seeds 58213 and 77419, Spark 4, two stopped domains, the power loss before each operation |

The corrected check of summed waits found that failure. `--kinds hung_disk --disk-fraction 1` reproduced it: each of a `disk` job's two writes
waited for the 3 s timeout of a sync. On `3c44644` the same command failed with one write of 5.4 s. In `6f25c84`, a server whose disks have all
stalled refuses such pushes, and the longest sum was 4.0 s.

### Review of the changes since `64465b3`

No loss, wrong answer, leak or hang was found by reading. Three risks were not measured:

- A window whose blocks take a second to save stays near 256 KiB, which limits an application on a slow link or with slow syncs.
- All repairs share one turn, so many waiting applications prolong the time with one copy. It was timed with eight only.
- A client whose trust file has no P-521 key cannot reach nodes that have one, unless a documented property is set. `64e59f7` could.

| Test that was changed | As strict? |
|---|---|
| `flushesTheSmallRunOfAnApplicationThatWaitsForCredits` was removed with its mechanism | Yes for starvation, which `aStreamOfSmallApplicationsDoesNotStarveALargeOneThatIsNeverFlushed` bounds in bytes. It tests the budget alone, not a server. |
| `ClientWriteTest` expects three single-copy slices instead of one | Yes. The count is still exact, and the assertions on holders and syncs are the same. |
| The simulation has one job thread for each seven servers | Yes. The checker, limits and arrivals are the same. Seeds with more servers are now other histories, 920,030 and 920,039 included. |
| Only simulated upgrades get the longer timeout | Stricter |
| `DelayCheck` adds up waits during consecutive faults | Stricter |

### Not checked

- Packet loss, and a change of the wire or disk format.
- On `6f25c84` itself: the repair delays, the long outages, the mixed fleet without TLS, and real processes with several servers in a domain.
- Overload with more than 12 servers, 64 applications or 128 MiB buffers.
- Single runs give no distribution: three stopped servers passed three times before they failed.

## Audit of `afa9f5d`

This audit covers packet loss, degraded links, saturated reads and domains of several servers. **No run delivered a wrong byte or lost
data. Two kinds of run failed jobs without any fault**, and one server with a slow link delayed writes by up to 24 s.

Each cluster had four or eight cores. Each command ran once. The criteria were fixed before the first run: an error is always a violation,
and so is a wait above 5 s, unless `docs/guarantees.md` excludes its cause or the same packet loss causes it without a fault.

### Method

- `faults` ran in a network namespace whose loopback device dropped random 1,500-byte packets with nftables.
- The other histories used one namespace for each server, the coordinator and the client, joined by a bridge. nftables dropped packets on
  receipt, `tbf` limited rates, and `wirefilter` added delay. The load was `record-load` with 3 jobs/s, and each step was checked as `masked`.
- TCP used BBR. A wait is one write or read step of a job, and includes its transfer.
- The saturated reads compared every byte with its generator, but recorded no history.

### Reads that queue for longer than `read.timeout`

Each application had four readers. All servers were available, unless the table says otherwise.

| Bottleneck | Applications | Data | Time at the bottleneck's rate | Result |
|---|---|---|---|---|
| Client link, 20 Mbit/s | 8 | 100 MB | 40 s | Correct after 93 s; the link carried 1.98 times the payload |
| The same with a planned restart; a kill | 8 | 100 MB | 40 s | Correct after 75 s; 71 s |
| Client link, 20 Mbit/s | 8 | 400 MB | 160 s | **8 of 8 jobs failed** |
| Client link, 100 Mbit/s | 32 | 1.9 GB | 150 s | **32 of 32 jobs failed** |
| Three disks of 5 MiB/s | 32 | 3 GB | 191 s | **19 of 32 jobs failed** |

Every failure was a `DataUnavailableException`, which breaks "time spent on transfers and in the queues of available servers does not
count". On the slow link, the messages name the 30 s timeout of a fetch or locate and the 60 s limit of a frame. With slow disks, the four
messages that were kept say `no memory became free within 20000 ms`. The reader charges both to `read.timeout`.
A first run with slow disks was invalid, because its throttle limited only writes.

### One degraded server

The longest wait of a replicated job, in seconds. No job failed. The guarantees name only draining, dead, paused and unreachable servers,
so these are gaps rather than violations.

| Link of one of six servers | Write | Read | Write during a rolling restart | Read of 500 MB; 7.0 s without a fault |
|---|---|---|---|---|
| 10% loss | **5.2** | 0.4 | | 14.2 |
| 30% loss | **7.4** | 0.5 | 3.5 | 6.6 |
| 60% loss | 0.3 | 0.4 | | |
| 10 Mbit/s | | | | 11.1 |
| 1 Mbit/s | **18.9** | 0.5 | **24.3** | 9.4 |

Writes with `disk` durability took at most 3.3 s. In the last column, the link of the server with the most data degraded 0.3 s into the read.
An earlier version degraded the first server before a read of 200 MB and showed no delay, but did not check that the server held any of it.

### Loss on all links

| Links | Faults | Jobs | Longest replicated write | Result |
|---|---|---|---|---|
| 1% loss | 13 masked kinds, with an upgrade | 516 | 2.7 s | No violation |
| 5% loss | The same kinds | 831 | 13.4 s | No error. Exited with 1 for 176 delays. |
| 5% loss | None | 426 | 14.9 s | No error. Exited with 1, so the loss alone exceeds the limit. |
| 1% loss, round trip of 12 to 25 ms | None | 444 | 3.6 s | No error. Exited with 1: one job's waits sum to 8.4 s. |
| The same | A rolling restart; a kill | 424 | **6.6 s; 9.3 s** | No error. A possible violation. |

In the last row, the longest writes began 13 s after the kill, during repair and the server's start, while the cores were 75 to 90% busy. The
capacity of `wirefilter` was not measured. A partition with that delay and no loss gave one job 5.9 s of summed waits, against 4.5 s without a fault.

### Partitions and domains

| Cluster | Faults | Jobs | Longest summed wait of a replicated job in these faults |
|---|---|---|---|
| 6 servers | Inbound, outbound and both directions dropped by the kernel, for 4 or 14 s | 424 | 3.0 s |
| 4 domains of 2 servers | One domain paused, cut off in each and both directions, killed and stopped; a rolling restart with 1% loss | 701 | 2.4 s |
| 24 servers in 20 domains | The same for a domain of 2, without the rolling restart | 557 | 1.8 s |

The first run exited with 1 for two jobs in a final step with 5% loss. The third exited with 1 for eight writes of up to 10.8 s before the
first fault, while its new JVMs used all eight cores.

### Overload

| Variation | Stops | Redirect | Application stall | Attempt stall |
|---|---|---|---|---|
| Two stopped domains, `disk` durability | 3 | 3.4 s | 3.3 s | 3.5 s |
| TLS | 4 | 2.8 s | 2.0 s | 3.8 s |
| 128 applications | 2 | 1.2 s | 2.7 s | 3.7 s |
| 256 MiB buffers | 2 | 0.5 s | 2.1 s | 9.2 s |
| 18 servers, stop after 4 s | 3 | 1.5 s | 0.7 s | 2.4 s |
| 24 servers, two stopped domains, stop after 6 s | 3 | 2.5 s | 1.3 s | 3.0 s |

All six exited with 0. An earlier run with 18 servers exited with 1: its fourth burst timed out waiting for full buffers, before the stop.
Its logs were not kept. With the same seed and a timed stop, all four bursts completed, which suggests that the mean never reached the
harness's threshold. The timed stops do not prove that the buffers were full.

### Repair delays and long outages

| Failure | Documented | First copy after |
|---|---|---|
| Power loss; empty disks; old disks | At registration | 1.3, 2.1, 1.2 s |
| Paused; killed | 10 s | 11.1, 10.9 s |
| No return from a planned restart | 5 minutes | 302.1 s |
| Declared dead, took writes, killed | Within 20 s | 5.3 s |
| Both disks fail; both hang | First failed operation; 20 s | 1.9, 22.2 s |
| Corrupt blocks | When read | As on `3c44644`: the first read repaired some, and a read without the other holder failed as unavailable |

An outage of 110 s failed no read. One of 135 s failed 10 reads, without a loss error. Neither history had a violation.

### Not checked

- Packet loss with TLS, Spark, overload or CUBIC; bursts of loss and reordering as faults of their own.
- Domains of more than two servers, and overload beyond 24 servers.
- Repair after one of two disks fails or hangs.
- Whether `64e59f7` fails the same saturated reads.
- Single runs give no distribution.

## Audit of `6978b22` and `e1f16b5`

Wire format 1, disk format 1. **No run delivered a wrong byte or lost data. `6978b22` broke the limit of 120 s, and `e1f16b5` fixes that.** The
saturated reads, the saturated uplink and three stopped domains now pass with unchanged seeds, workloads and limits. **The audit is not clean:** see
[Failures](#failures). The product code of the two commits differs only in when a server reports read progress, so not every run was repeated.
A later change [failed and was reverted](#the-reverted-8345b95), so `1f9f243` has the product code of `e1f16b5`.

Each cluster had six cores, beside three others; the saturated reads shared theirs. Each command ran once on a commit, and was judged by
that commit's `docs/guarantees.md`. The network faults used the [method above](#method).

| Run that failed before | Then | `6978b22` | `e1f16b5` |
|---|---|---|---|
| Three of six overloaded servers stop: redirect | 5.7 s | 2.9 s | 3.0 s; 3.6 s with a new seed |
| 8 applications write over 20 Mbit/s; a kill, a planned stop: longest stall | 8.8, 4.7 s | 1.1, 2.0 s. The kill left no block to redirect. | Six kills: 1.1 to 4.6 s |
| 8 applications read 400 MB over 20 Mbit/s (160 s at line rate) | 8 jobs failed | Correct after 261 s | 234 s |
| 32 read 1.9 GB over 100 Mbit/s (150 s), now with a planned restart | 32 failed | 229 s | 231 s |
| 32 read 3 GB from disks of 5 MiB/s (191 s) | 19 failed | 223 s | 225 s |
| 1% loss and a round trip of 12 to 25 ms, with faults: longest replicated write | 9.3 s | 3.1 s; **exits with 1** | |
| One server with a slow or lossy link; the same in a rolling restart | 18.9; 24.3 s | 3.0; 4.4 s; **both exit with 1** | |

The saturated links carried 1.46 to 1.62 times the payload.

| Other runs | Commit | Faults | Recorded jobs | Result |
|---|---|---|---|---|
| `faults`: the new seed 47717; 9202 with Spark 3.5 and TLS; the new seed 73553 with Spark 4 and TLS | `6978b22` | 117 | 11,914 | No violation |
| `faults`: seed 8101; 9202 with Spark 3.5 and TLS | `e1f16b5` | 78 | 7,596 | No violation |
| The overload kinds, seeds 9205 and 7002 | `e1f16b5` | 32 | 3,361 | No violation |
| `hung_disk`, seed 9202 and the new seed 38219 | `e1f16b5` | 12 | 1,509 | No violation |
| A mixed fleet, clients of both versions and a rollback to 0.1.0, with TLS | `6978b22` | 5 | 1,437 | **One write of 5.6 s** |
| The same without TLS | `e1f16b5` | 5 | 1,394 | No violation |
| One of three servers down for 110 s, and for 135 s | Both | 4 | 1,222 | No violation |
| Simulation: 60 seeds with 30 servers from 930,001 | `6978b22` | | 25,605 | No violation |
| Simulation: 2,500 seeds from 1,590,001; a power loss before each disk operation, 1,696 runs | `e1f16b5` | | 100,981 | No violation |
| The six security and startup test classes of the previous audits | `e1f16b5` | | | All 35 tests pass |

| `overload --seed 93` | Commit | Redirect | Application stall | Attempt stall |
|---|---|---|---|---|
| Base; **it timed out on `6978b22`** | `e1f16b5` | 2.0 s | 1.2 s | 3.9 s |
| `disk` durability | `6978b22` | 2.8 s | 3.5 s | 3.5 s |
| 64 applications | `6978b22` | 2.4 s | 3.3 s | 5.2 s |
| 128 MiB buffers | `6978b22` | 1.3 s | 1.9 s | 6.8 s |
| 128 windows; 256 windows | `e1f16b5` | 1.7; 1.9 s | 0.8; 0.9 s | 3.9; 5.0 s |
| `replication=server` | `e1f16b5` | 3.3 s | 1.7 s | 2.9 s |
| A stop 15 s after the buffers filled | `e1f16b5` | 0.4 s | 0.6 s | 2.4 s |
| New seeds: 64 applications; `disk`; 128 MiB | `e1f16b5` | 3.6; 2.6; 1.3 s | 3.2; 3.1; 1.9 s | 4.2; 4.8; 4.9 s |

| Promise | Evidence | Result |
|---|---|---|
| Saved means two memory copies or one disk copy | Acknowledgements on the wire | Holds |
| Saved blocks survive one failed domain and any planned restart | Histories | Holds |
| Each committed byte is read once, and nothing else; no damaged data | Histories, with bit flips | Holds |
| A loss is explicit and names the partition | 3,122 failed reads in the five full runs, each explained by a fault | Holds |
| No job fails in an upgrade | Histories, also with loss and a slow server | Holds |
| A read waits at most 120 s | The long outages; a disk that stays hung | **Broken on `6978b22`.** Holds on `e1f16b5`. |
| Saturation fails no read | The saturated reads | **Broken as written on `6978b22`.** Holds within the narrower limits of `e1f16b5`. |
| One failure delays a replicated job by at most 5 s | At most 3.0 s in the full runs | Holds without added loss. **5.7 s with loss and delay.** |
| Writes are redirected within 5 s | Histories; the wire, at most 3.6 s under overload | Holds, except for one write with cold TLS |
| Running jobs need no coordinator; data is deleted only on order or expiry | Coordinator faults in the full runs | Holds |
| Spark 3.5 and 4 answer correctly and recompute only after a loss | 771 jobs; 57 maps were recomputed, all after a loss | Holds |
| Adjacent versions work together; a rollback keeps the data | The mixed fleets | Holds |
| Isolation, roles, key rotation, host names | The tests above | Holds |

### Failures

| Failure on `6978b22` | Cause | State on `e1f16b5` |
|---|---|---|
| A `disk` read on a hung disk failed after **134.7 s** while the server completed cached reads, and after 120.0 s on an idle server. | The server reported progress for a read that waited for the disk. The review found it. A first attempt with 2 MB and a planned restart never waited. | Fixed: 119.9 s in both cases |
| With disks of 512 KiB/s, **32 of 32 jobs failed** as unavailable. | The servers take so slow a disk for hung. | The same result. The documentation now excludes it. |
| With 1% loss and a round trip of 12 to 25 ms, two jobs' waits summed to **5.4 and 5.7 s**, in a rolling restart and a kill. | Probably the network: without a fault, a job waited 5.3 s, and that run also exited with 1. | Not fixed. The documentation now excludes it. |
| With one slow or lossy server, seven jobs' waits summed to **5.0 to 7.3 s**. A `disk` read took 47.7 s. | A job meets that server repeatedly. | Not fixed. Excluded on both commits. |
| In the mixed fleet with TLS, one write of the new client took **5.6 s**, 2 s after its start. No fault was active, and every node was 0.1.0. | Probably [cold TLS](#the-delays-of-seed-9202). In three alternating starts, the longest write was 2.7, 2.9 and 4.1 s with the client of `afa9f5d`, and 4.1, 4.0 and 4.5 s with that of `e1f16b5`. | Not fixed. Later starts reached 5.4 s with the client of `afa9f5d` and 5.8 s with that of 0.1.0, so it is not new. Excluded since `1f9f243`. |
| The base `overload` **timed out** in its third burst, waiting for a mean dirty fraction of 0.7, before the stop. | Not established. In 22 instrumented bursts the peak was 0.75 to 0.90, lowest in that burst. So it probably missed the threshold, but a hang is not excluded. | It passed, which is no fix. |

Under overload, recorded jobs waited up to 15.5 s for flow control. The histories exempt those faults.

### The reverted `8345b95`

It kept the full minimum window for a writer's first 3 s, to shorten the writes with cold TLS. **It broke the saturated uplink:** without a fault,
an application stalled for 6.1 s. Six alternating runs confirmed that:

| Longest application stall | `e1f16b5` | `8345b95` |
|---|---|---|
| No fault | 1.2, 1.3, 1.3, 1.4, 1.5, 2.0 s | 2.5, **5.7, 6.1, 6.4, 8.0, 8.4 s** |
| A kill | 1.1, 1.5, 2.3, 2.4, 3.1, 4.6 s | 2.0, 2.1, 2.3, 2.4, 2.5, 2.8 s |

Cold TLS still took 3.5, **5.4** and 1.6 s, against 4.5, **5.4** and 3.1 s with the client of `afa9f5d`. The mixed fleet with TLS exited with 1 for a
write of 5.8 s by the client of 0.1.0, and the run with loss and delay for a sum of 5.3 s. `faults` with the new seed 62143, five `overload` variations and
2,500 simulation seeds had no violation.

### The guarantees became weaker

From `afa9f5d` to `1f9f243`, four edits of `docs/guarantees.md` narrow a guarantee.

- The limits of 5 s now exclude a slow or lossy server, loss above 1%, and any loss with a round trip above 10 ms. Loss with a round trip between
  that of a bridge and 10 ms was not measured. The limit for a crash or pause had no condition on the network, and the requirements have none.
- They also exclude the first seconds of TLS on nodes of 0.1.0. This and the round trip were added after runs failed.
- Time in the queue of an available server never counted towards the 120 s. Now its first 5 s count, and so does a queue that does not advance.
  The code did not keep the earlier promise.
- The new promise that saturation fails no read was limited, after its failure, to disk operations under 4 s and responses under 10 minutes.

"5 Mbit/s for each application" only quantifies an existing exclusion, and the runs passed with half of that.

### Review of the changes since `afa9f5d`

Reading found no loss, wrong answer or leak. Three risks were not measured:

- Progress belongs to a connection, not to a request. A read that waits for a dead server is not charged while one of its requests is pending
  on another, backlogged connection, so it can fail later than after 120 s.
- A fetch cannot be cancelled. An abandoned one keeps its turn and is transferred, and a slow client can hold a server's read memory for
  10 minutes instead of one.
- On `e1f16b5`, one disk operation of 4 s stops the progress reports for all of that server's disks.

| Test that was changed | As strict? |
|---|---|
| `leavesTwoPausedServersWithinFiveSeconds` | Stricter: the upper bound fell from 5 to 2 s. The lower bound only checks the metric. |
| `repeatsASlowPushEarlyOnlyIfTheOtherCopyIsAcknowledged` | It forbids a repeat for 1.45 s instead of 2 s, which is weaker and follows the intended change. It now also requires the commit within 2 s. |
| Since `d3e40d9`, `overload` repeats a burst that ends below the threshold, at most twice | Yes. Its jobs are checked, a hang still times out, and the stop needs the same threshold. Its blocks are not checked on the wire. The base run passed there without a repeat. |

### Not checked

- On `e1f16b5`: the runs with packet loss or a slow server, a planned stop on the saturated uplink, Spark 4 and the mixed fleet with TLS.
- On both commits: the repair delays, several servers in a domain, more than six real servers, and saturated reads with servers of 0.1.0.
- Packet loss with TLS, Spark or overload.
- Single runs give no distribution.
