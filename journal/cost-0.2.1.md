# What the fixes of 0.2.1 cost, and an upgrade of 100 servers

## Speed

`5005d26` (0.2.0) and a commit of 0.2.1 ran alternately, three times each, on a virtual machine with 32 cores that ran nothing else. Its host had other tenants.
Each cell lists the runs in order. No run had a wrong answer or a failed job.

`bin/faro-bench upgrade`:

| | `5005d26` | `af4eba5` |
|---|---|---|
| Added delay, p99, s | 0.14, 0.19, 0.085 | 2.3, 0.29, 0.22 |
| Added delay, maximum, s | 0.31, 0.41, 0.25 | 4.3, 0.57, 0.60 |
| Noise, p99, s | 0.059, 0.29, 0.055 | 0.039, 0.068, 0.028 |
| Duration, s | 38, 32, 39 | 55, 36, 43 |
| Longest redirect, s | 0.066, 0.052, 0.025 | 1.6, 0.081, 0.11 |
| CPU time of the whole run, s | 1,196, 1,154, 1,193 | 1,328, 1,285, 1,340 |
| Time that the CPUs waited for the host, s | 5, 395, 7 | 680, 93, 93 |

Every run of 0.2.1 added more than every run of 0.2.0, and the median used 11% more CPU time. The cause was not traced. The run with 2.3 s waited longest for the host.

**Is the 2.3 s a wait for a timer?** Its redirect of 1.6 s resembles the silence timeout of 1.5 s, so we looked for one. These runs had 8 cores of their own on a busy machine, which is too little for the load:

| | `5005d26` | `3e94727` | A later commit, with a trace |
|---|---|---|---|
| Added delay, p99, s | 0.87 | 1.3 | 0.99, 0.91 |
| Added delay, maximum, s | 2.2 | 2.5 | 2.9, 2.3 |
| Noise, p99, s | 0.61 | 0.63 | 0.54, 0.92 |
| Duration, s | 53 | 75 | 66, 60 |

The trace logged every timeout, and each step of a slice or search that took over 0.3 s. No connection timed out. Of 1,394 such slices during the two upgrades, 26 waited for a connection to a server.
The longest ones, of 0.67 and 0.90 s, waited for the answer of a running server until their hedge. The longest searches, of 1.0 and 1.1 s, were three or fewer rounds of slow answers.
In `RollingRestartDelayTest`, where work takes almost no time, the longest of 948 jobs through restarts of all servers took 78 ms.

So we found no timer that a planned restart starts, and changed nothing. Short of CPU, 0.2.0 shows delays of the same size. The run with 2.3 s has no trace: a host that stalls a server for 1.5 s would explain it, but that is not shown.
Neither is the cause of the longer duration. In the last run, one group was on 4 servers.

The same with later fixes, on a quieter host:

| | `5005d26` | `e393d0d` |
|---|---|---|
| Added delay, p99, s | 0.16, 0.18, 0.20 | 0.26, 0.26, 0.26 |
| Added delay, maximum, s | 0.33, 0.40, 0.57 | 0.64, 0.64, 0.55 |
| Noise, p99, s | 0.065, 0.040, 0.054 | 0.053, 0.042, 0.040 |
| Duration, s | 37, 36, 36 | 35, 39, 36 |
| Longest redirect, s | 0.18, 0.057, 0.069 | 0.11, 0.085, 0.060 |
| CPU time of the whole run, s | 1,205, 1,256, 1,251 | 1,377, 1,503, 1,325 |
| Time that the CPUs waited for the host, s | 5, 5, 12 | 22, 23, 17 |

The median p99 is 50% higher and the median CPU time 10% higher. The 2.3 s did not recur.

`bin/faro-bench upgrade --read-delay 120s --seed 1` ran once at `a90c214`, on 8 cores of a machine whose other cores were busy. It added 0.40 s at p99 and 6.3 s at most,
with a noise of 0.19 s, and took 398 s. At `5005d26` it had added 0.43 to 0.48 s.

`bin/faro-bench throughput --shape SHAPE`:

| Shape | Field | `5005d26` | `a73963f` |
|---|---|---|---|
| `large` | Job time, s | 1.53, 1.51, 1.58 | 1.61, 1.84, 1.67 |
| | GB/s with the flush | 0.76, 0.67, 0.98 | 0.67, 0.57, 0.66 |
| | Server CPU-s/GB | 4.1, 4.1, 4.1 | 4.3, 4.1, 4.1 |
| `tiny` | Job time, s | 1.48, 1.43, 1.52 | 1.41, 1.42, 1.42 |
| | GB/s with the flush | 0.65, 0.66, 0.61 | 0.66, 0.66, 0.66 |
| | Server CPU-s/GB | 7.5, 7.0, 8.0 | 7.1, 7.3, 7.4 |
| `small` | Job time, ms | 7.6, 8.3, 8.2 | 7.6, 8.8, 7.8 |
| | GB/s with the flush | 0.62, 0.56, 0.57 | 0.60, 0.50, 0.61 |
| | Server CPU-s/GB | 3.7, 4.4, 4.0 | 3.7, 5.5, 3.6 |

The median `large` job takes 9% longer, at the same CPU time. The other shapes show no cost.

At `e393d0d` that did not recur. `large` took 1.43, 1.38 and 1.49 s against 1.54, 1.45 and 1.43 s, at 3.9 server CPU-s/GB against 3.8 to 4.1, and 0.71 to 0.75 GB/s with the flush against 0.71 to 0.76.

## Control plane

`bin/faro-bench control-plane --duration 80s`, with seeds 1 to 4, alternately on 8 cores of their own. The machine's other cores were busy. Each version ran its own load,
because only the reports of 0.2.1 have a size for each shuffle. No request failed, no id repeated, and no failover changed the cluster map.

| | `5005d26` | `864c8a9` |
|---|---|---|
| Registration, p50, ms | 5.8, 6.3, 5.6, 11 | 6.0, 6.9, 13, 12 |
| Registration, p99, s (target 0.05) | 0.018, 0.015, 0.019, 0.051 | 0.27, 0.61, 1.4, 1.8 |
| ... during the rolling restart | 0.041, 0.042, 0.025, 0.48 | 0.11, 0.42, 0.88, 2.2 |
| Coordinators' cores (target 1) | 0.86, 0.91, 0.82, 1.38 | 0.98, 1.07, 1.58, 1.52 |
| ... during the rolling restart | 1.44, 1.42, 1.39, 1.88 | 1.63, 1.67, 2.25, 2.14 |
| Failover, s (target 5) | 1.7, 2.6, 1.7, 2.9 | 2.5, 2.7, 4.9, 3.4 |

The machine became slower between the two runs of the third pair, so the fourth was added. In the three comparable pairs, **the p99 is 15 to 40 times that of 0.2.0,** with 11 to 18% more CPU time.
That misses our target, but no promise of the brief: registration is not on the path of a write, a read or a split.

**The probable cause** is the [accounting for each shuffle](bug-repair-quota.md); no run here was without it. Garbage collection is not: in a further run with a p99 of 0.84 s, the leader's longest pause was 55 ms.
Its allocations came in bursts 16 s apart, which is about the report interval. Servers that join together also report together, in both versions: a new server's offset is its id modulo the server count, which is 0.
A build that spread those reports had a p99 of 0.70, 0.43 and 0.65 s on the slower machine, against 1.4 and 1.8 s. It misses the target too, and was not kept. Its leader had 247 MB left after a mixed collection.

**The log.** This load has no repaired shuffle. A tester's extreme run with such shuffles grew the log by 220 KB/s, and was not repeated. By the code, an application's record has at most
10,000 of them, about 120 KB, and is written at most once in a report interval. The 5,000 entries between two snapshots then take at most 600 MB.

## 100 servers

`.ci/check-large-upgrade`, from `5005d26`, on 12 cores of a machine whose other cores were busy. The load has 50 applications and 1,250 file descriptors.

| Commit | Result |
|---|---|
| `a73963f` | The load reached its limit of open files, and could not start its own upgrade command. The script now sets the limit after that. |
| `a73963f` | Other work shared the 12 cores. The check before the upgrade starts 100 JVMs at once, the coordinators of 0.2.0 lost their leader repeatedly, and the command timed out after 120 s. |
| `bb207d6` | Both passes finished, in 217 and 159 s. Of 2,070 jobs none failed or was wrong, and no server was declared dead. The longest read wait was 8.6 s and the longest redirect 6.5 s. |
| `a90c214` | On 32 idle cores, both passes took 112 s together. Of 740 jobs none failed or was wrong, and no server was declared dead. The longest read wait was 4.6 s and the longest redirect 5.4 s. |
| `1848d11` | **Both runs failed** on 12 cores, with redirects of 9.7 s (limit 9) and, without the pause, 6.1 s (limit 5). No job failed. In one run, jobs varied by 9.6 s before the upgrade began. |
| `1848d11` | Both runs passed on 32 idle cores, where that variation was 0.4 and 0.6 s. Of 694 and 639 jobs none failed or was wrong. The longest redirect was 5.0 s with the pause and 0.35 s without it, and the longest read wait 4.7 and 0.73 s. |

The 6.5 s made the script exit with 1. No write can be redirected while every server is paused for 4 s, so for a while the script judged no time limit. It now allows 5 s plus the pause.
A reviewer, a model, noted that this also excuses a slow redirect outside the pause, so a second run with `PAUSE_SECONDS=0` belongs to the check. These runs do not show whether their longest redirect fell in a pause.
