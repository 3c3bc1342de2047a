# Audit of 0.2.0

Since `5d580b9` (0.1.0), flow control, the read path, the cache, the buffer, repair, placement, cluster binding, upgrades and Spark's loss
recovery were rewritten. The auditor wrote none of that code and changed no product code. [audit.md](audit.md) describes the checker and the audits
of 0.1.0.

## The promises and the runs

This list was committed before the first run. Each group runs on its own machine of 8 cores, and each command runs once in a pass, with a timeout
of 18 minutes. A run passes if it exits with 0. Commands are arguments of `bin/faro-bench`. All seeds are new.

| Group | Run | Command |
|---|---|---|
| 0 | `faults-plain` | `faults --seed 610931` |
| 0 | `repair` | `repair --seed 610931` |
| 1 | `faults-spark3-tls` | `faults --seed 610932 --spark-jobs 3`, with the TLS options of [benchmarks.md](../docs/benchmarks.md) |
| 2 | `faults-spark4` | `faults --seed 610933 --spark-jobs 3 --spark-home spark-runtime/spark-4/target` |
| 3 | `faults-handoff` | `faults --seed 610934 --duration 10m --max-idle-time 180s --kinds restart,crash_in_buffer_handoff,buffer_bit_flips,power_loss,rolled_back_disks,replaced_disk,second_erasure,decommission,upgrade,crash_during_upgrade,all_servers_restart,lost_acknowledgements,full_disk` |
| 4 | `overload-base` | `overload --seed 610935` |
| 4 | `overload-three` | `overload --seed 610936 --stopped-domains 3` |
| 4 | `overload-64` | `overload --seed 610938 --applications 64` |
| 4 | `overload-disk` | `overload --seed 610939 --client-option durability=disk --dirty-fraction 0 --stop-delay 5s` |
| 5 | `slow-restart` | `slow-restart --seed 610940` |
| 5 | `full-buffer` | `full-buffer --seed 610941` |
| 5 | `split-storm` | `split-storm --seed 610942` |
| 6 | `compatibility` | `.ci/check-compatibility` with the tree of `5d580b9` |
| 6 | `idle-upgrade` | `record-load --seed 610937 --servers 8 --coordinator-count 3 --buffer-size 32m --disk-bandwidth 8m --restart-delay 5s --max-idle-time 300s --job-rate 4 --duration 7m`. After 90 s, `faro upgrade start --wait --timeout 5m` twice. The verdict is that of `check-history`, with the two restarts as one `masked` fault. |
| 7 | `simulation` | `simulation --seed 6110001 --seeds 2000` |
| 7 | `simulation-30` | `simulation --seed 6120001 --seeds 32 --servers 30` |
| 7 | `simulation-crash` | `simulation --seed 6130001 --seeds 3 --crash-every-step` |

| Promise | Source | Runs |
|---|---|---|
| An acknowledged block is on disk, or in memory on two servers of different domains and racks | Requirements, guarantees | Every history; racks in the simulation and `compatibility` |
| Saved blocks survive one crash, power loss or lost disk, also of a domain or rack | Requirements, guarantees | `faults-*`, `simulation*` |
| Saved blocks survive a planned restart of any number of servers | Requirements, guarantees | `faults-*`, `slow-restart`, `idle-upgrade` |
| A read gets each committed block once, and none of another attempt | Requirements, guarantees | Every history, `slow-restart` |
| Damaged data is never delivered | Guarantees | Bit flips on disks, connections and the surviving buffer in `faults-*` |
| A loss is an explicit error that names the partition, and is never reported falsely | Requirements, guarantees | `faults-*`, `simulation*` |
| Data is deleted only on order, at the application's end or at lease expiry | Guarantees | Coordinator faults in `faults-*` and the simulation |
| No job fails in an upgrade | Requirements, guarantees | `idle-upgrade`, `compatibility`, `faults-*`, `full-buffer` |
| A read waits at most 120 s | Requirements, guarantees | Every history, `slow-restart` |
| Writes are redirected within 5 s | Requirements, guarantees | Every history, `overload-*`, `split-storm`, `full-buffer` |
| One failure delays a replicated job by at most 5 s | Guarantees | `faults-*` |
| Running jobs need no coordinator, and a split sends it no request | Requirements, guarantees | Coordinator faults in `faults-*`; `split-storm` |
| Repair restores the second copy | Guarantees | `repair`, `second_erasure`, the simulation's count of copies |
| A node with old or empty disks catches up before it answers or votes | Guarantees | The erasures and rollbacks in `faults-*` |
| Spark 3.5 and 4 answer correctly, and recompute only after a loss | Spark manual | `faults-spark*`, `compatibility` |
| Adjacent versions work together, and a rollback keeps the data | Upgrade manual | `compatibility` |
| No application or cluster reaches another's data; Spark's fallback and digest | Guarantees, Spark manual | No history covers them: review, and the integration tests |

## Review

Reading the read path, the write path, the surviving buffer, repair, deletions, upgrades and the Spark driver found no path to a wrong byte, a
false acknowledgement or a deletion on missing information. Both violations below were found through changed tests. The runs' findings are under [Pass 2](#pass-2).

| Violation | Evidence | Cause | State |
|---|---|---|---|
| **A read waited for an hour** at a connected server whose queue did not advance. The limit is 120 s. | The removed `timesOutWhileNoReplicaEverAnswers`: 3,601 s with either durability on `65d9d14` | Every pending request counted as an advancing queue. The two tests of that case had been replaced by a detected disk hang and a limit of 61 minutes. | Fixed in `bc6065f`: 120 s. Both tests are restored. |
| **After a rack's power loss, writes took up to 8.6 s.** The limit of 5 s is not restricted to one server. | `simulation --seed 6310001 --seeds 600 --faults rack-power-loss` on `a977921`, with the fault's impact set back to `MASKED`: 19 seeds failed, with 28 slow writes in 1,511 faults | Silence timeouts run in sequence: 1.5 s on the open connection, then 2.5 s for a handshake with further candidates. `294aa07` had turned the fault into an outage after it failed. | The fault is `MASKED` again, and no write of these seeds takes over 5 s. **4 seeds still fail on `c0fa35b`:** the waits of 6 jobs sum to 5.0 to 6.6 s. See [receiver-grants.md](receiver-grants.md#a-racks-power-loss). |

Two risks were not reproduced:

- A Spark shuffle that has fallen back has no digest. If it loses all its outputs while its nondeterministic input in Faro is recomputed, a job
  that has delivered results is not aborted. Spark's built-in shuffle has the same defect.
- Repair lists a group's blocks by partition range. With several group plans in one shuffle, it also copies the blocks of overlapping groups,
  which costs bandwidth.

| Changed test or checker | As strict? |
|---|---|
| The history checker, its limits, and the scenarios `overload`, `slow-restart`, `split-storm` | Unchanged. Attempts now select different group plans, which is stricter. The wire check does not know racks. |
| `faults` and the simulation | Stricter: faults of the buffer handoff and of membership, and a count of the copies after each repair. A seed now draws other faults. Disk bit flips delete the surviving buffer first, so the damage is still read. |
| The simulation's `rack-power-loss`, which is new | **Weaker than it was written** until `b970b06`, and `MASKED` again since: see above |
| `timesOutWhileNoReplicaEverAnswers`, `timesOutOnceTheQueueStops` | **Weaker** until `bc6065f`, and as before since |
| `movesAnOverdueRedirectBeyondThePinnedServers` | **Weaker** until `b970b06`: 100 bytes for each partition instead of 300. It has 300 again. A lost slice passes the priority of a redirect to at most 256 KiB behind it. |
| `holdsABufferUntilItsLastSliceIsSavedOrItsAttemptIsClosed` | Slightly weaker: four blocks in flight instead of three. It checks no guarantee. |
| `nondeterministicPartitioningNeverGivesWrongAnswer` | Stricter: Spark 3.5 must now answer correctly instead of failing |
| The tests of the write window, the preloader and `MemoryBudget`; `prefersTheReplicaThatHasNotRestarted` | Their mechanisms were replaced. The new tests cover the same cases for grants, the cache, `PushAdmission` and replica selection. |
| `GoldenFramesTest` | As before: the golden bytes are unchanged, and one field is now reserved |

| Change of `docs/guarantees.md` | Effect |
|---|---|
| Copies in two racks; isolation between clusters; reads survive disk operations of up to 20 s | Stronger |
| A writer that reaches only one rack saves one disk copy | Weaker for the loss of a disk in that case, until repair has copied it |
| A crash during the wave that has the other copy delays reads for the whole restart | A new exclusion from the 5 s limit. `crash_during_upgrade` was always checked as an outage. |
| Repair is late if a server that is not watched crashes within about a second of a write | A new exclusion. `1127be3` removed the case of a join in the 10 s before, and the text now names the other cases. |
| Shuffles from before a `coordinator recover` report unavailability instead of loss | A later error, but no false loss |
| A client may ask a coordinator for the cluster map; a driver can register again | Neutral |
| The 120 s exclude an advancing queue only at a server that holds the blocks | Stronger |

The last product changes (`21be1ee`, `1127be3`, `b970b06`) were reviewed separately. They change which server gets a copy, the order of admission
and when repair checks a group, but not when a block counts as saved. No path to a wrong answer, loss or hang was found, and no test is weaker.
`21be1ee` added no test; `PushAdmissionTest` now has three for it. `1127be3` assumes that writers adopt a new cluster map within 10 s; the guarantees state that limit.

## Pass 1

On `0423a95`, with a machine of 8 cores for each group. **The raw output is lost,** so these figures cannot be checked.

- No wrong byte, loss or hang was recorded, in 160 faults on real processes and 2,599 simulations.
- 15 of the 17 runs exited with 0. Which two did not is not recorded.
- `slow-restart`: a read waited 99.1 s. The target is 95 s, and the limit 120 s.
- `full-buffer` reached only 87% and 68% dirty buffers.
- `overload-64`: an attempt stalled for 12.3 s, against 5.2 s on 0.1.0.

## Pass 2

The final product commit is `c0fa35b`. The runs used a merge of its two branches, built before they landed, which differs from it only in `journal/`.
Commands, seeds and limits were unchanged, and each ran once. `--dir` kept the logs, and `-XX:MaxRAM=32g` bounded the load generator.

**All runs shared one machine of 32 cores** and its disk, with each other and with unrelated benchmarks. Each was pinned to 8 cores.
From the last minutes of `faults-handoff` on, two runs shared each set of 8.

| Run | Exit code | Result |
|---|---|---|
| `simulation` | **1** | 2,000 runs. In one, a job's waits summed to 5.05 s. |
| `simulation-30` | 0 | 32 runs |
| `simulation-crash` | 0 | 308 runs |
| `overload-base` | 0 | Redirect 1.8 s; an attempt stalled for 3.0 s |
| `overload-three` | **1** | 8 of 40 jobs got `DataLossException`. Redirects took at most 2.1 s. |
| `overload-64` | 0 | Redirect 1.8 s; an attempt stalled for 5.4 s |
| `overload-disk` | 0 | Redirect 2.7 s on the wire, and 3.5 s as reported by the client |
| `faults-plain` | 0 | 41 faults, 3,325 jobs |
| `faults-handoff` | 0 | 47 faults, 3,768 jobs |
| `faults-spark3-tls` | 0 | 41 faults, 4,459 jobs, 318 Spark jobs |
| `compatibility` | 0 | 1,258 Java jobs and 456 Spark jobs of both versions |
| `idle-upgrade` | **1** | No failed job of 1,695. Two writes took 6.7 and 9.3 s, and there were 46 violations of the job delay limit. |
| `split-storm` | **1** | No failed job or reassignment request. A redirect took 33.1 s, and a group spread to 20 servers. |
| `slow-restart` | 0 | Read wait 98.3 s, which misses the target of 95 s. None of 5,518 duplicates was delivered. |
| `full-buffer` | 0 | 94% and 73% dirty, which meets the target. Redirect 1.0 s. |
| `faults-spark4` | 0 | 41 faults, 3,939 jobs, 308 Spark jobs |
| `repair` | 0 | 1.3 GB copied in 8.0 s |

### Failed runs

All 17 ran, and 13 exited with 0. None had a wrong answer or a hang.

- **`split-storm` exceeded the redirect limit.** To finish in time, the auditor had put it on the cores of `compatibility`. That was a mistake, since the
  limit excludes clients that are starved of CPU. It counts as failed. Alone on 8 cores it passed both times: see the last table.
- **`idle-upgrade` fails reproducibly, at the end of its load.** The first guess, contention with `faults-spark3-tls` on the same cores, was wrong: it
  failed alone too. In both histories, the writes and `replicated` reads above 3 s all begin at about 420 s, a minute after the last upgrade, with no fault active.
  `record-load` then finishes all idle jobs at once: 1,530 reads start within 20 s, instead of 340, on disks of 8 MiB/s. Two `disk` writes took up to 9.5 s,
  and reads waited up to 11.8 s. Queueing at the disks is the likely cause; it was not traced. No server was stopping, so these writes were not redirects,
  although the checker reports them as `WRITE_REDIRECT_LIMIT`. Not fixed, and not compared with 0.1.0.
- **One server's power loss delayed a job by more than 5 s,** which breaks a limit of the guarantees, but none of the requirements.
  `simulation --seed 6111312 --seeds 1 --log` replays it: 5,051 ms in total, and no single wait above 5 s. Fixed later: see [silent-servers.md](silent-servers.md).
- **Three of six servers lost power at once, and blocks were lost.** The coordinator's log shows that the eight failed applications are those of the
  `POWER_LOSS` burst. Each got an error that names the partition, and no wrong answer. The restart, pause and partition of three servers failed no job.
  The guarantees exclude two domains that crash together, and [0.1.0 failed likewise](audit.md). The list should not have
  expected exit code 0 from this command; it was run unchanged.

### Runs outside the list

| Run | Commit | Result |
|---|---|---|
| The three simulations and four `overload` runs, before the last changes | `87e68cc` | The same two failed: `simulation` with 5,015 ms in seed 6111458, also after one server's power loss, and `overload-three` with 8 jobs |
| `simulation --seed 6310001 --seeds 600 --faults rack-power-loss` | `c0fa35b` | No write above 5 s. A job's summed waits exceed 5 s in seeds 6310023, 6310170, 6310292 (6.6 s) and 6310298. |
| `split-storm`, alone on 8 cores | `87e68cc` | Exit code 0. Redirect 0.57 s, at most 3 servers for a group. |
| `split-storm`, alone on 8 cores | `c0fa35b` | Exit code 0. Redirect 0.81 s, at most 3 servers for a group. |
| `split-storm`, alone on 8 cores | `c0fa35b` | Exit code 0. Redirect 0.51 s, at most 3 servers for a group. |
| `idle-upgrade`, alone on 8 cores | `c0fa35b` | Exit code 1. 56 violations in 1,695 jobs. |

## Review before pass 3

It covers `2ef1a41..d653b9d`: the topology hash, the relayed list of silent servers, the reader's search, disk reads in steps, the admission of waves,
placement and the leader's majority check. These changes add no path to a wrong byte, a false acknowledgement, a loss, a deletion on missing information
or an unbounded wait that reading could find. One older fault was found.

### A stop and one lost disk lost replicated data

`simulation --seed 6111395 --seeds 1 --log` reports a loss on `d653b9d`. The only server of one rack is in a planned stop. A writer still reaches three
servers of three domains, all in the other rack, and saves single disk copies. One of those servers is then erased.

- **The requirements hold.** The blocks were on disk, an erasure is not a crash, and each error names its partition.
- **The guarantees of 0.1.0 do not.** They allow a single copy only while a writer reaches one *domain*. The words "or rack" narrowed them, which the first
  review listed but should not have accepted. So this is a product fault, and the checker is unchanged.
- **It is not a race.** Repair counts the stopped server as live, and retries it for the whole stop. In a test with four servers, an erasure 60 s after
  the write also lost blocks. With all four in one rack, nothing was lost.

`be445ea` [fixes it](racks.md#the-disk-copy-alone-lost-data): the writer adds a copy in memory in a second domain. That test is now `OneReachableRackTest`.

### Tests and guarantees

| Changed test | As strict? |
|---|---|
| `aStreamOfSmallRequestsDoesNotStarveALargeOne` (`b0c434a`) | **Weaker:** the large request may wait for 850 releases instead of 50. The old limit means arrival order, which the change gives up on purpose, so it was not restored. The test now has the exact bound: it passes with 834 and fails with 833. |
| `largeBufferIsReadFromTheServerThatFlushedIt` (`3fe668c`) | Stricter: the whole shuffle must be dirty, instead of any part. Its buffer grew from 2 to 8 GiB, and a new `FlushTest` case covers the early flush of full runs. |
| `UpgradeTest`'s case of filling caches | As strict. Its fullest cache went from 90% to 66%, because 90% now counts as full, which `MembershipTest` checks. |
| `ReadQueueTest`, `RepairQueueTest`, `MembershipChangeTest` | The same cases for the new mechanisms, and more |
| `separatesCopiesThatAWriterPlacedBeforeItKnewTheRacks` | Its writer now sends a topology hash. The old case, a writer without one, is no longer repaired: see below. |
| The history checker and the scenarios | Unchanged |

| Change of `docs/guarantees.md` | Effect |
|---|---|
| "Reads can overload the disks too" (`90fe9eb`) | **It excused the failed `idle-upgrade`.** It put that run's figures in the section that is exempt from the 5 s, without saying that the run fails. Removed, and reported as a known miss. |
| The 5 s delay covers a rack, and the known miss of summed waits is gone | Stronger |
| ... unless the leader fails too, or a node or client runs 0.1.0 | Narrower than the text of 0.1.0, and what remains of that miss. No limit of the checker changed. No simulated rack contains a coordinator. |
| A copy on a server that is not watched starts a check | Stronger for current clients. Weaker for clients of 0.1.0, whose writes in the 10 s after a join or a change of rack are no longer checked. |
| Only one domain allows the single disk copy (`be445ea`) | As in 0.1.0 again. Its new limits are true, and were true before: repair waits for the stopped servers of the only other rack, and until then the blocks do not survive the loss of all disks of their rack. |

`3bce4d9`, `7ade25d`, `be445ea` and `0d25cbb` were reviewed afterwards. No path to a wrong answer, loss or unbounded wait was found, and they weaken no test.
With `0d25cbb`, a new leader starts a silent server's repair only 10 s after the last reconnection of another.

## Pass 3

Commands, seeds and limits were unchanged, and each ran once. Four ran at a time on one machine of 32 cores and one disk, each pinned to its own 8 cores.
Unrelated tests shared all cores for the first 7 minutes, and a build at the lowest priority for one minute, which included the start of `split-storm`.

**The runs on real processes used `7ade25d`, which lacks the fix above.** The three simulations used `be445ea`.

| Run | Exit code | Result |
|---|---|---|
| `faults-plain` | 0 | 41 faults, 3,693 jobs |
| `faults-handoff` | 0 | 43 faults, 3,606 jobs |
| `faults-spark3-tls` | 0 | 41 faults, 4,580 jobs, 327 Spark jobs |
| `faults-spark4` | 0 | 41 faults, 4,124 jobs, 321 Spark jobs |
| `repair` | 0 | 1.3 GB copied in 5.3 s |
| `overload-base` | 0 | Redirect 1.7 s; an attempt stalled for 3.3 s |
| `overload-three` | **1** | 8 of 40 jobs got `DataLossException`. Redirects took at most 1.8 s. |
| `overload-64` | 0 | Redirect 1.8 s; an attempt stalled for 4.7 s |
| `overload-disk` | 0 | Redirect 2.4 s on the wire, and 3.2 s as reported by the client |
| `slow-restart` | 0 | Read wait 97.0 s, which misses the target of 95 s ([cause](jvm-startup.md#twenty-starts-at-once)). None of 4,012 duplicates was delivered. |
| `full-buffer` | 0 | 91% and 75% dirty. Redirect 0.11 s. |
| `split-storm` | 0 | Redirect 1.7 s, which misses the target of 1 s. No reassignment request, and at most 3 servers for a group. |
| `compatibility` | 0 | No failed Java or Spark job of either version. One Spark load missed its target for `served_bytes_ratio`. |
| `idle-upgrade` | **1** | No failed job of 1,694. One write took 5.5 s, and there were 29 violations of the job delay limit. |
| `simulation` | 0 | 2,000 runs, which include seeds 6111312 and 6111395 |
| `simulation-30` | 0 | 32 runs |
| `simulation-crash` | 0 | 1,092 runs |

15 of the 17 exited with 0. None had a wrong answer or a hang, or broke a promise of the requirements. Both failures also occurred in pass 2:

- **`idle-upgrade` still fails in its final burst,** which starts 37 s after the last upgrade, with no fault active. Clients then read 799 MB from eight disks of 8 MiB/s,
  which [saturates them](disk-scheduling.md). 29 jobs waited 5.2 to 13.3 s for their reads, against at most 11.8 s in pass 2. The slow write was a `disk` job of 16 MiB, and
  no redirect. During the upgrades, no write took over 2.6 s, and no `replicated` job waited over 2.3 s. Not fixed; the guarantees report the miss.
- **`overload-three` lost blocks when three of six servers lost power at once.** The eight failed applications are those of the `POWER_LOSS` burst, and each error
  names a partition. The requirements cover one crash, and the guarantees one domain or rack.

### Runs outside the list of pass 3

| Run | Commit | Result |
|---|---|---|
| The three simulations | `a39fe7c` | No violation |
| `faults-plain`, `compatibility` | `be445ea` | Exit code 0 |
| `simulation --seed 6310001 --seeds 600 --faults rack-power-loss` | `be445ea` | No violation |
| `simulation --seed 6510001 --seeds 400 --racks a,b,a,a,a,a --faults erased-during-stop` | `be445ea` | No violation in 1,004 faults |
| `idle-upgrade` | 0.1.0 | It fails too: 215 violations, and jobs waited up to 19.1 s |
| `split-storm`, three times | `be445ea` | Exit code 0. Redirects of 2.1, 2.1 and 1.9 s. In the first, a group used 4 servers. |
| `split-storm`, three times, alternating with the next row | `a39fe7c` | **Stopped after 90 s;** then redirects of 1.0 and 0.78 s |
| The same | `2ef1a41` | Redirects of 0.77 and 1.9 s; then **stopped after 90 s** |

**`split-storm` did not finish in two of these nine runs,** before and after the changes. A run usually takes about a minute, and the last six had a timeout of 90 s.
In both, the load process had reached its limit of 20,000 open files. They wrote no report, so their redirects and jobs are unknown, as is whether they would have recovered.
Each was pinned to 8 cores while other benchmarks ran on the machine. The cause was not traced. The symptom is that of the
[failed runs on 400 servers](scale.md#two-more-failed-runs-on-400-servers), so `3bce4d9` has not removed it. Those runs failed Java jobs during an upgrade, which the requirements forbid.
No run of this audit on real processes had more than 20 servers.
