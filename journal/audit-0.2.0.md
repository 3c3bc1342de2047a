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
