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
