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
false acknowledgement or a deletion on missing information. Both violations below were found through changed tests, not by the runs.

| Violation | Evidence | Cause | State |
|---|---|---|---|
| **A read waited for an hour** at a connected server whose queue did not advance. The limit is 120 s. | The removed `timesOutWhileNoReplicaEverAnswers`: 3,601 s with either durability on `65d9d14` | Every pending request counted as an advancing queue. The two tests of that case had been replaced by a detected disk hang and a limit of 61 minutes. | Fixed in `bc6065f`: 120 s. Both tests are restored. |
| **After a rack's power loss, writes took up to 8.6 s.** The limit of 5 s is not restricted to one server. | `simulation --seed 6310001 --seeds 600 --faults rack-power-loss` on `a977921`, with the fault's impact set back to `MASKED`: 19 seeds failed, with 28 slow writes in 1,511 faults | Silence timeouts run in sequence: 1.5 s on the open connection, then 2.5 s for a handshake with further candidates. `294aa07` had turned the fault into an outage after it failed. | The fault is `MASKED` again, and no write of these seeds takes over 5 s. **2 seeds still fail:** a job's waits sum to at most 5.8 s. See [receiver-grants.md](receiver-grants.md#a-racks-power-loss). |

Two risks were not reproduced:

- A Spark shuffle that has fallen back has no digest. If it loses all its outputs while its nondeterministic input in Faro is recomputed, a job
  that has delivered results is not aborted. Spark's built-in shuffle has the same defect.
- Repair lists a group's blocks by partition range. With several group plans in one shuffle, it also copies the blocks of overlapping groups,
  which costs bandwidth.

| Changed test or checker | As strict? |
|---|---|
| The history checker, its limits, and the scenarios `overload`, `slow-restart`, `split-storm` | Unchanged. Attempts now select different group plans, which is stricter. The wire check does not know racks. |
| `faults` and the simulation | Stricter: faults of the buffer handoff and of membership, and a count of the copies after each repair. A seed now draws other faults. Disk bit flips delete the surviving buffer first, so the damage is still read. |
| The simulation's `rack-power-loss`, which is new | **Weaker than it was written:** see above |
| `timesOutWhileNoReplicaEverAnswers`, `timesOutOnceTheQueueStops` | **Weaker** until `bc6065f`, and as before since |
| `movesAnOverdueRedirectBeyondThePinnedServers` | **Weaker:** 100 bytes for each partition instead of 300, with which it fails. Only one slice gets the priority of a redirect. |
| `full-buffer` | Its code is unchanged, but **the load is weaker:** it reached 87% and 68% dirty buffers, against 92% and 74% on 0.1.0. It reports that as a missed target. |
| `holdsABufferUntilItsLastSliceIsSavedOrItsAttemptIsClosed` | Slightly weaker: four blocks in flight instead of three. It checks no guarantee. |
| `nondeterministicPartitioningNeverGivesWrongAnswer` | Stricter: Spark 3.5 must now answer correctly instead of failing |
| The tests of the write window, the preloader and `MemoryBudget`; `prefersTheReplicaThatHasNotRestarted` | Their mechanisms were replaced. The new tests cover the same cases for grants, the cache, `PushAdmission` and replica selection. |
| `GoldenFramesTest` | As before: the golden bytes are unchanged, and one field is now reserved |

| Change of `docs/guarantees.md` | Effect |
|---|---|
| Copies in two racks; isolation between clusters; reads survive disk operations of up to 20 s | Stronger |
| A writer that reaches only one rack saves one disk copy | Weaker for the loss of a disk in that case, until repair has copied it |
| A crash during the wave that has the other copy delays reads for the whole restart | A new exclusion from the 5 s limit. `crash_during_upgrade` was always checked as an outage. |
| Repair is late after a crash that follows a join within seconds | A new exclusion |
| Shuffles from before a `coordinator recover` report unavailability instead of loss | A later error, but no false loss |
| A client may ask a coordinator for the cluster map; a driver can register again | Neutral |
| The 120 s exclude an advancing queue only at a server that holds the blocks | Stronger |
