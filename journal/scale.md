# Runs on 40, 400 and 1,000 machines

Every machine was a virtual machine on a tunnelled network with a 3 ms round trip; processor speeds differ
by up to a factor of 2. Servers had one core, a 256 MiB buffer and a disk throttled to 5 MiB/s by the
harness. `docs/performance.md` has the current figures. This entry has what broke.

## On one machine

The simulation with 1,000 servers failed its 5 s limit three times, all at the moment when 2,000 jobs were
released at once onto three executors with buffers of kilobytes. No fault was active. The harness now has
one executor for every two servers; limits and smaller runs are unchanged, and the author of the history
checker reviewed the change.

## 40 servers (8d535cc)

The first upgrade was correct, with an added p99 of 0.33 s, but took 199 s and let one read wait 2.2 s.
Drains flushed for 2 to 11 s: one wave of flush-ahead cannot clear 60 to 90 MB when 2 MB/s of the disk are
spare. Flush-ahead now covers up to four waves, and new groups avoid the next wave.

A recorded load of 7,404 jobs then ran through these faults in turn, with no wrong answer, failed read or
failed job:

| Fault | Longest job delay |
|---|---|
| Power loss of one server for 20 s | 1.0 s |
| One server cut off for 25 s | 2.6 s |
| One server destroyed | 2.7 s |
| A second one destroyed, after `faro status` showed no under-replicated bytes | 2.5 s |
| SIGTERM to all 38, then power loss on all, then a start | 43 s |

The checker reported one violation: a write waited 5.5 s, starting 15 s after that last start, when 38 cold
JVMs were taking the backlog. The outage had been declared as ending 12 s after the start.

Spark 3.5 in standalone mode, with executors on three machines, ran 586 jobs through two waves of 90 s
restarts with no failure or recomputation. Its delay figure (p99 16.7 s) says nothing about Faro: 288 task
slots were too few, and the backlog grew linearly from before the first wave.

## 400 servers (6e264d0)

The whole-fleet upgrade was correct the first time. It took 270 s against a target of 120 s, because a wave
waits for the slowest of its 20 servers:

| Step of one server | Median | 95th percentile |
|---|---|---|
| Flush after the drain order | 1.5 s | 8.6 s |
| Exit | 0.3 s | 0.4 s |
| JVM start, warm-up and recovery, on one core, without a class archive | 3.4 s | 4.7 s |

The coordinators' own upgrade took another 17 s. Flush-ahead works for the median server. The guess for
the tail is a large job that pushes faster than 5 MiB/s to one server just before its drain.

The run with 90 s restarts, full buffers, a power loss and a coordinator failover broke two things.

**The failover became a reconnection storm.** Raft elected a leader in 5 s. Then 3,300 drivers retried
their lease renewals at least twice a second, each on its own connection, against a cold JVM on two cores.
Handshakes timed out after 2.5 s and were repeated, so the leader served almost nobody for 45 s, declared
14 live servers dead, and 40 new applications failed to register within 30 s. Running jobs were not
affected. `control-plane` had shown a 2 s failover with as many drivers, on loopback and with more cores.
Renewals, which nobody waits for, then spread each retry over 10 s. That let a 15 s lease expire
(`audit.md`), so the spread is now the renewal interval. The run below used 10 s, and was not repeated.

**Redirected writes waited 57 s.** The burst that was meant to fill the buffers was 300 MB for each 256 MiB
buffer, so the whole fleet was under flow control at 5 MiB/s for 100 s. Writers left the draining servers
at once, but `max_write_redirect_s` runs until the block is saved, and so includes the wait for buffer
space behind the burst. Small jobs kept a p99 delay of 0.86 s. No block was lost, and no read waited more
than 10 s.

## 400 servers again (6064e0f)

Two of the 40 load machines had been lost, so this run had 95% of the peak load. With renewals spread out,
the same power loss of the leader failed no registration among 4,840 recorded jobs, and three waves of 90 s
restarts added a p99 delay of 0.11 s.

This run does not replace the full-buffer result. Its burst was 180 MB for each buffer, the fleet peaked at
72% dirty, and the first wave started only after the burst had been read. The burst alone, before any wave,
delayed three recorded reads by 5.1 to 8.0 s, which the checker reports as violations. One group reached a
fourth server.

Redirected slices have since moved to the front of the client's queue (5c27870). That was not enough: see below.

## A mistake in the harness

Local clusters chose ports below 32,768, assuming that the ephemeral range starts there. On these machines it
is 16,384 to 32,767, so two runs with 90 s restarts failed when a client socket took a stopped server's port.
The quick remedy, reserving that range, left no ephemeral port at all. It ended a `faults` run after 100
faults without a verdict, and an upgrade through Spark with 90 s restarts in wave 15. Local clusters now read
the host's range.

## 932 servers on 998 machines (56eb5d4)

Of 1,000 machines, two had been lost and five ran other tests. The rest were 932 servers, 3 coordinators and 58
load machines. The job rate for each server was halved and the byte rate kept. Nothing broke: 84,074 jobs, no
wrong answer or failure, and no violation in the 3,525 recorded jobs. One server's machine was lost during the
upgrade, unplanned, and was skipped. Some jobs were delayed by 3 to 6 s during the first six waves; the cause was
not investigated. The repeat of the 1,000-server simulation was stopped before it had a result.

## 40 servers again: every scenario (b604617 to 5cd0c3c)

The overload of the 400 servers reproduced here at a tenth of the cost, with a redirect of 24 s; the fix is in
[flow-control.md](flow-control.md). With [wave-duration.md](wave-duration.md)'s first changes, the upgrade took 95 s.

Three scenarios assumed one machine:

- `slow-restart` signalled its own processes, and now takes `--stop-time`. It then missed that time, because it counted
  duplicates over 7,200 connections in turn.
- `split-storm` reported 459 reassignment requests. All were Raft and peer-state calls among three coordinators; the default
  is one. They are now excluded, and the repeat had none.
- `full-buffer` on one four-core load machine reached only 85% and 64% dirty. Its throughput ratio was 1.05 and its longest
  redirect 1.5 s, with a read wait of 7.3 s and a group on 4 servers. One application can no longer fill more than 90% of a
  buffer, so the filler now has 300. That version ran only on one machine.

An independent audit checked the last two changes and found them as strict. Spark, with 1,200 task slots, ran through a whole
upgrade with 90 s restarts. One server's machine was lost, unplanned, in its last waves, and no job failed.

## 401 servers with full buffers (527a760)

The workload was that of the 57 s run. The reserve lowers the mean dirty fraction, so the wave now also starts 12 s after
65%; it started 17 s after the burst, at 75%.

**The longest redirect fell to 5.9 s, which still breaks the limit.** Nine of 40 load machines passed 5 s, all in the first
seconds of the burst, before any server stopped. The fleet then took 11 GB/s through tunnels on one-core machines, and a
push that is repeated to the spare counts from its first send. No machine's maximum rose after the first wave began,
and 16 stayed under 2.7 s. The figure is cumulative, so the waves' own redirects are known only to be below each maximum.

The history had no wrong answer and no failure, but 32 writes and 38 jobs waited over 5 s, the longest write that I looked at
for 22 s. The checker does not tell flow control from a redirect. Reads with `disk` durability waited out the restart, up to
93 s. The leader's power loss delayed a replicated job by at most 1.5 s, and the server's by 2.8 s.

Only the first wave was as planned. With 401 servers, its domain had one more, which became wave 2. The recorded load had
`disk` durability, so the coordinator spaced the waves, and wave 3 started as the load ended. **This step is still open.**

## 400 servers, whole fleet (527a760)

The upgrade took 115 s instead of 270 s and met every target. The first wave took 17 s, the others 3 to 10 s, and the
coordinators 13 s. No recorded load ran beside it. The read wait of 0.5 s is partly a narrower definition: waits for slow
replicas no longer count. The maximum added delay, which includes them, went from 1.5 to 1.4 s.

## The simulation with 1,000 servers

Two seeds finished without a violation, before 527a760: one with three upgrades and 11,490 jobs, and an overloaded one,
whose time limits were not checked. Four seeds drew 90 s restarts, which take over an hour each, and were stopped.

After the [write window](flow-control.md#four-causes-of-slow-redirects), seeds 32 and 33 were clean, 34 was stopped after 50
minutes, and **31 failed**: reads took 5.0 to 5.1 s with no fault active, all starting within 10 ms. That matches the release of
all running jobs at the end of a run. With `--faults flipped-bits` and seeds 31 and 35 to 39, seed 37 failed in the same way. At `1d3ebd1` it also had delays
just over 5 s in those seconds. The window is therefore unlikely to be the cause. No answer was wrong. The cause was in the harness.

## The reads waited for the harness's one job thread

Each step of each read was split into the time until Faro completed `readBatch`, and the time until the job took that batch.
The trace drew no random number, so both seeds failed as before.

| Seed | Reads | Slowest read | In Faro | In the job thread's queue | Longest time in Faro of any read |
|---|---|---|---|---|---|
| 31 | 8,107 | 5,271 ms, 133 steps | 139 ms | 5,132 ms | 578 ms |
| 37, `flipped-bits` | 7,300 | 5,236 ms, 215 steps | 313 ms | 4,922 ms | 508 ms |

The harness scaled the executors (500) and the arrivals with the servers, but one simulated thread ran every job's steps and
took every batch. A simulated task costs 145 µs on average, so that thread runs 6,900 a second. It was up to 79% busy
before the end of the run. The release of 1,878 jobs then queued 3,988 tasks, and it stayed fully busy for 5 s. A batch that
was ready at once waited up to 552 ms for its turn. The last read could not end before that thread's backlog, however fast the servers were.

**The control** kept each history up to the release, and only then spread the jobs over 143 threads. With the same jobs and
reads, and no change in Faro, the longest read wait fell from 5,272 to 681 ms in seed 31, and from 5,236 to 869 ms in seed 37.

| Option | Verdict |
|---|---|
| Change hedging or the servers' read queues | Nothing to gain: the slowest reads spent under 0.4 s in Faro. |
| Deliver larger batches, and so fewer tasks | It would tune the product to the harness's read buffers of 4 and 16 KiB. A real executor has its own task threads. |
| Release the jobs gradually, or subtract the queue time | Weaker: the first removes the burst, and the second changes the checker. |
| A thread for each job | It would change the history of every ordinary seed. |
| **One job thread for each 7 servers** | Chosen. A thread has as many jobs as in the largest ordinary cluster. |

This replaces part of a failing test, so an independent audit checked it, and accepted it. The limit, checker, arrivals and release are
unchanged, and a wait still includes the job thread's queue. Seeds 1 to 400 with 3 to 7 servers have the same trace hashes as
before. A client mutated to start one job's reads 5,001 ms late fails at 1,000 servers, for that job only. Above 7 servers,
every seed is now another history, so the evidence for the cause is the control, and not that seeds 31 and 37 pass.

With the new harness and the client and servers of `3335306`, 17 seeds with 1,000 servers finished without a violation: 32 to 39,
41 to 46, 48, 49 and 51, with 36 faults and 93,127 jobs. So did seed 37 with `flipped-bits`. The seeds from 47 on also had the
next section's change. **Five were stopped without a verdict.** Seeds 31 (after 42 minutes), 40 and 47 now draw `erase-all`, which is very slow to
simulate: each of 1,000 new registrations changes the map of every server. Seeds 50 and 52 had run for under 10 minutes.
At `2f47cf0`, 1,000 ordinary seeds with 27,267 jobs had no violation. The 1,000-server seeds were not repeated there.

## Sorting all members for each group

47% of the CPU samples of one 1,000-server seed were in `CandidateOrder`. After a loss, each server's repair scan computes two
orders for each of its groups, and reads only the first 12 live members. The order now starts with one pass that finds each
domain's first member, and sorts the rest only when a caller reads that far.

| 1,000 members, three alternating runs on a shared machine | Before | After |
|---|---|---|
| The first 12 | 164 to 201 µs | 20 to 34 µs |
| All | 159 to 189 µs | 199 to 230 µs |

The order is part of the format. It is the same for 20,000 random maps, and 400 simulation seeds have the same trace hashes.

## Not repeated

The overload of 400 servers and the run on 1,000 machines have not been repeated with the write window. A repeat needs exactly
400 servers, so that a domain is one wave. With a recorded load of `disk` durability the coordinator spaces the waves, so
three waves with 90 s restarts need about 900 s of load.

## The published figures of 0.1.0

All of these runs read from memory.

### On one machine

20 servers of the small profile (256 MiB buffer, 5 MiB/s disk) at peak load, restarted in 20 waves.

```sh
bin/faro-bench upgrade [--restart-delay 90s] [--engine spark --jobs-per-s-per-server 0.25]
```

| | Target | Client, 0 s restarts | Spark 3.5, 0 s restarts | Client, 90 s restarts | Spark 3.5, 90 s restarts |
|---|---|---|---|---|---|
| Machine | | 32 cores | 32 cores | 8 cores | 20 of the 32 cores |
| Jobs that overlap the upgrade | | 603 | 355 | 18,671 | 9,392 |
| Added delay, p50 | | 0.00 s | 0.00 s | -0.01 s | -0.04 s |
| Added delay, p99 | 0.5 s | 0.04 s (0.03-0.07) | 0.12 s | 0.06 s | 0.47 s |
| ... jobs under 100 KB | | 0.03 s | 0.06 s | 0.05 s | 0.33 s |
| ... jobs from 100 KB to 10 MB | | 0.03 s | 0.12 s | 0.06 s | 0.67 s |
| ... jobs over 10 MB | | 1.12 s (0.74-1.66) | 0.18 s | 0.07 s | 5.3 s |
| Noise between undisturbed periods, p99 | | 0.09 s | 0.10 s | 0.42 s | 0.14 s |
| Longest write redirect | 1 s | 0.06 s | | 0.05 s | |
| Longest read wait | 1 s | 0.01 s (**2.1 s** in one earlier run) | | 0 s | |
| Most servers of one partition group | 3 | 3 | | 3 | |
| Duration | 120 s; 1,920 s | 47 s | 55 s | 1,853 s | 1,863 s |

The first column is the median of three runs. The other columns, and all runs on
separate machines, predate the write window. The last column is of release 0.1.0. Spark runs do not observe the client, so they have no waits. The read wait is the
time without an available replica; a replica that is only slow shows in the added delay, unless the other is down.
A large job that outlives the restart of one replica can read from a saturated disk: such reads took up to 4.7 s, in a run whose read wait was 0.

### On separate machines

Each server has its own one-core virtual machine and the small profile. Three two-core coordinators and 4, 40 or 58
four-core load machines share a tunnelled network with a 3 ms round trip; processor speeds differ by up to a factor
of 2. The load is `upgrade` in [shards](../docs/benchmarks.md#on-several-machines) at peak rate, and the upgrade installs a second
build of the same source on servers and coordinators.

| | Target | 40 servers | 400 servers | 932 servers, release 0.1.0 |
|---|---|---|---|---|
| Wave size | | 2 | 20 | 47 |
| Applications, open map attempts | | 300, 1,923 | 3,000, 17,470 | 3,514, 45,163 |
| Jobs that overlap the upgrade | | 2,172 | 25,847 | 67,242 |
| Added delay, p99 | 0.5 s | 0.29 s | 0.31 s | 0.32 s |
| ... jobs over 10 MB | | 0.74 s | 1.03 s | 0.68 s |
| Added delay, maximum | | 1.0 s | 1.4 s | 6.3 s |
| Noise between undisturbed periods, p99 | | 0.25 s | 0.31 s | 0.41 s |
| Longest write redirect | 1 s | 0.68 s | 0.57 s | **3.3 s** |
| Longest read wait | 1 s | **1.9 s** | 0.50 s | **1.6 s** |
| Most servers of one partition group | 3 | 3 | 3 | **4** |
| Duration | 120 s | 95 s | 115 s | **282 s** |
| Pushed per server, both copies | | 2.85 MB/s | 2.78 MB/s | 3.09 MB/s |

The read waits on 40 and 932 servers also count slow replicas, so they are not comparable with that on 400. The load is
open-loop: the last row shows that the fleet kept up, not its limit. A wave waits for its slowest server, and the first wave
has not flushed ahead. One of the 932 machines failed during the run; the upgrade skipped it.

![Timeline of an upgrade of 400 servers](../docs/images/upgrade-400.svg)

![Timeline of an upgrade of 932 servers](../docs/images/upgrade-932.svg)

Spark 3.5 with executors on three machines ran 9,549 jobs through an upgrade of 40 servers with 90 s restarts, in 1,894 s.
The added p99 was **1.16 s**, and the noise 1.13 s.

### Under overload

`--burst-size 150m --max-waves 3 --restart-delay 90s` on 401 servers: a burst larger than all buffers, and a wave of 20 while
the fleet was 75% dirty and its fullest server 95%. Later, the leading coordinator and one server lost power.

| | Promise | Measured |
|---|---|---|
| Longest write redirect, until saved | 5 s | **5.9 s**, in the first 8 s of the burst, before the wave |
| Longest read wait | 120 s | 18 s |
| Added delay, p99: jobs under 100 KB, over 10 MB | | 0.76 s, 57 s |
| Most servers of one partition group | | 7 |
| History of 9,483 recorded jobs | No violation | No wrong answer or failure; **70 waits over 5 s** |

## 0.2.0, with a read delay of 120 s

| Run | Added p99, s | Maximum | Noise | Served ratio | Hits | Duration, s |
|---|---|---|---|---|---|---|
| 40 one-core servers, 4 Spark shards, restart of `5d580b9` | 70.7 | 113 | 2.4 | 1.40 | 6% | 512 |
| The same with 3 of the 4 shards, and tasks that woke every 5 ms | 20.2 | 56 | | | | 515 |
| 40 one-core servers, 4 Spark shards, restart of `90e3337` | 0.72 | 3.5 | 0.41 | 1.02 | 96% | 122 |
| 21 servers on 6 cores, half Spark, upgrade from `5d580b9` to `521afea` | 4.8 | 16 | 3.7 | 1.05 | 21% | 328 |
| 400 servers on 120 cores, half Spark, restart of `87e68cc` | 9.1 | 87 | 1.8 | 1.12 | 97% | Over 774 |

One load machine of the first run was CPU-bound; shard 0 alone had 21.4 s. The builds of `5d580b9` had the read delay added to their benchmark, and a
statistic added to their heartbeat. Only the last run had a failed job.

A rehearsal on 40 servers (`65d9d14`) had a burst of 150 MB for each server, three waves of 90 s restarts, and a power loss of a server and of the leader. Its
777 recorded jobs had no violation. The power loss truncated a class archive, and the JVM then crashed with SIGBUS at each start. Archives are now
synchronized to disk, and deleted after a failed start.

A restart of 400 one-core servers (`bd348e7`) completed in about 520 s, but its recordings were lost with the machines.

### The failed run on 400 servers

Too few cores were left for a repeat, so 392 servers ran 14 to a machine of 4 cores, and 8 alone. Two shards shared each load machine of 5 cores and 20 GB:
20 of the Java client and 20 of Spark. One more Spark shard added a shuffle of 2 GiB with 400 maps in each period. The seed was 4.

- **The sizing was wrong.** In the rehearsal on 21 servers, a server and its tunnel took 0.16 to 0.2 cores. Among 400, the one sampled server that ran alone took 0.35, and
  the one sampled shared machine was about 90% busy before the upgrade and 95% during it. The disks were not the limit: they wrote 3.0 and read 0.26 MB/s.
- **Promises broke.** The longest redirect of the shards was 5.01 s, and one group reached 14 servers. A recorded load of 392 jobs had 5 redirects and 19 job
  delays over 5 s, and no wrong answer or failed read. The longest read wait was 54 s.
- **Load processes ran out of memory.** One Spark driver exited 178 s into the upgrade, when its machine had no free memory, which failed 1,525 jobs. On a
  Java load machine, the CPU was saturated, the free memory fell from 13 GB to 0 in five minutes, and one process was killed. Four more shards had not finished when the machines were released.
  The next section has the cause.
- **Waves took 33 to 58 s.** At the timeout, the upgrade waited for 4 KB of under-replicated blocks. On one machine, each server's repair queue
  filled and emptied about 300 times, presumably for single copies that writers had saved while their other candidates were late. See [repair.md](repair.md#recent-writes-starved-a-wave).

### Why the load processes grew

One Java shard ran against 400 servers in one JVM, and was stopped for three quarters of every 100 ms. It needs about one core.

| After 135 s | Open attempts | Unsaved buffers | Copies for each slice | Direct memory | For each buffer |
|---|---|---|---|---|---|
| Not starved | | | | 0.1 GB | |
| Starved, first buffer of 32 KiB | 6,470 | 62,555 | 2.0 | 2.3 GB | 38 KB |
| Starved, first buffer of 8 times its first block, at least 4 KiB | 9,702 | 100,127 | At most 2 | 1.8 GB | 19 KB |

Neither a leak nor a retry storm: the open-loop harness has no task slots, so a slow process accumulates attempts, and each stays within its own limit. An executor has
as many attempts as cores. The client made it worse, because a flush of about 1 KB for each group kept a buffer of 32 KiB. The Spark drivers had a heap limit of 8 GB each,
two to a machine of 20 GB, and 1,024 task threads.

### Two more failed runs on 400 servers

A rehearsal on 40 one-core servers (`cd480ec`, half Spark, a read delay of 15 s, from 0.1.0) was clean: an added p99 of 0.35 s with a noise of 0.62 s, in 108 s.
A run on 400 one-core machines then started, and its recordings were lost with the machines. The next two upgraded from `5d580b9`, with a read delay of 120 s and seed 5.
In both, each Java shard had 150 applications in one process, whose limit was 20,000 open files.

| | Peak load, to `d653b9d` | A sixth of it, to `7ade25d` |
|---|---|---|
| Servers on a machine of 4 cores; cores of a coordinator | 6; 2 | 25; 1 |
| Java shards, Spark shards, wide shuffle per minute | 20, 20, 2 GiB | 4, 2, 512 MiB |
| Upgrade | Wave 15 started after 374 s, and wave 16 never did | Complete in 279 s |
| Spark jobs, without the wide shard; failed | 62,368; 0 | 3,227; 0 |
| ... added p99 and maximum | 3.9 and 16 s, for jobs due in the first 390 s | 3.7 and 8.7 s |
| Failed Java jobs | 1,150 in the 4 shards that ended in time | 229 of 12,907 |
| Added p99 of all shards | No figure | 50 s |
| Longest redirect; read wait | 53 s; 121 s in those 4 shards | 177 s; 123 s |
| Recorded load | 1,525 jobs, started during the first 13 waves; no violation | 928 jobs on one saturated core; 406 failed |
| Wrong answers, recomputed maps | 0 | 0 |

Each failure that was examined was a read that could not open a socket for 120 s. A Spark driver has one connection to each server, so none came near the limit.
The wide shard's own jobs fell behind, by up to 326 and 90 s; in the first run that began before the upgrade. Its cause was not traced.

**The first run: two silent servers made a writer connect to all 400.** The hosts took 54 to 58% of the CPU time of three server machines. After one timeout and
one late probe, a slice watched every candidate, to survive a rack's power loss. Each such application opened 400 connections, which loaded the slow servers further.
All 12 Java shards with a recording degraded within 35 s of each other, after the last wave, and did not recover. Their single-copy writes are the likely reason why the
0.1.0 coordinator admitted no further wave. `split-storm` had collapsed in the same way on a busy machine, and that had been put down to the machine.

The search now stays within the 8 spares until none of them answers, and then widens by a factor of 8 at each step.

| | Before | After |
|---|---|---|
| `SpareSearchTest`: servers probed of 1,000, with two silent | 1,000 | At most 8 |
| ... a write while one of two racks is silent | 3.6 s | 4.5 s |
| 400 real servers, 18 of them paused repeatedly for 50 s, two shards of each client side by side: most sockets, from about 8,000 | 12,075 and 12,747 | 9,685 and 9,418 |

That comparison did not reproduce the collapse, so the cause is inferred from the test and the timeline.

**The second run: the new leader declared 165 live servers dead.** The sockets of each Java shard stayed at 10,000 to 13,000 through all 20 waves, and no job failed in them. The upgrade's last step moved
the leadership to a cold JVM on one core. It heard 235 servers in 6 s, and then none for 9 s. After 12 s it declared the others dead: fewer than half, so the guard for an isolated leader did not apply. They
began to return 3 s later. Meanwhile 385 repairs had started, the server machines had no idle CPU, and every Java shard reached its limit of open files.
For a server that the leader has not heard yet, the timeout now counts from the latest reconnection of another. That would have covered this gap by a second. It has a unit test, and has not run at this size.
A client at its limit also stayed there for minutes: see [open-files.md](open-files.md).

Smaller findings:

- Eleven servers of 0.1.0 logged lost blocks as they stopped, because the stop had cancelled a read of their compaction. Nothing was lost. The report is now suppressed.
- Each change of the list of silent servers is sent on every connection. In a process with 12,000 connections that may matter; it was not measured.
- The fault run after the first one is void: it started on the stalled upgrade, beside load processes that had not ended.

**Not shown for 0.2.0:** a clean upgrade, a restart or the faults at 400 servers, and any run on 1,000 machines. For a repeat, give each coordinator 4 cores, the recorded load
at least 2, and each Java process at most 50 applications. Replace machines whose CPU steal is above 20%, and give the wide shuffle separate executors.
Six servers to a machine started in 3 minutes, against 11 for 400 machines.

A restart of 40 servers under Spark at `0d25cbb` started its last wave after 411 s. Its machines were released before the jobs ended, because the wait had been sized for the
122 s of `90e3337`, so it has no delay figure. The drivers had logged only the planned failures. Why its waves took 22 s instead of 6 s was not traced; those on 20 servers take as long.

## An upgrade of 400 simulated servers (0.2.1)

`bin/faro-bench simulation --seeds 1 --servers 400 --fleet-upgrade` repeats what preceded both failures above. The upgrade starts during a repair, beside jobs that delete their shuffles. 12,000 more deletions follow
in wave 5. In wave 10 the leader changes, and 165 servers reach the new one 15 s late.

Seed 9101 took 20 waves and 225 s of simulated time, and 8 minutes of one core. Of its 6,187 jobs none failed, each server restarted once, and none was declared dead. With one declared rack the domains are
uneven, and the same seed took 24 waves; that run was stopped before its final checks. `SimulationTest` runs the same with 60 servers.

The simulation has no limit of open files and no shortage of CPU, and all its nodes run one version. So it does not show that 400 real machines pass.
