# Version 0.3.0 on 400 servers

## Questions

`fan-out` with 1,000 servers and `upgrade` with 20 and 100 pass on one machine, which holds the peak load of about 20 servers and so has one server in each wave.
These questions need the load of 400, and machines that fail separately:

1. With 3,000 applications, Spark for half of the bytes and reads after 120 s, do the clients hold the peak load, where those of 0.2.1 collapsed?
2. With 20 handovers in each wave, how long does the upgrade take, what ends each wave, and what does it add to jobs?
3. What do the leader's power loss, a crash, a slow machine and a rack's loss add during the waves?
4. Does the upgrade from 0.2.1 pass at that size and load?

The smallest cluster for them has eight servers on each machine of 4 cores, as in [the run of 0.2.1](time-breakdown.md), and 360 cores in all.

## Method

`eae365fb` and a rebuild of it. 400 servers of the small profile in 10 racks, on 50 virtual machines; 3 coordinators of 4 cores; round trips of 2 ms or more,
through tunnels that use the machines' cores. 40 Spark drivers in local mode, four to a machine of 8 cores, and 40 Java processes with 75 applications each, wrote half of the bytes each.
One more Spark application, on six executors of two machines, shuffled 3 GB in 400 x 4,000 every minute, and a recorded Java load ran beside them.
Those two came on top of the peak, so servers received 114 to 117% of it. The hosts stole 7% of the server machines' CPU time on average, and up to 55% of one machine's.

## The upgrade to a rebuild

Seed 3101. All 119,353 jobs ended, without a wrong answer, a failed job or a recomputed map. The 1,310 recorded jobs had no violation. No server was declared dead.

| | Target | Measured |
|---|---|---|
| Duration | 120 s | **156 s:** 11 s for the version check, 9 s for the first successors, 123 s of waves, 13 s for the coordinators |
| Added p99 and maximum, all shards | 0.1 s, 2 s | **45 s, 261 s;** noise 4.1 s |
| ... without the saturated machine below | | **1.6 s, 7.4 s** |
| ... on the six Spark machines with at most 4% stolen | | **0.25 to 0.79 s, at most 2.2 s;** noise 0.09 to 1.2 s |
| The wide job: undisturbed; overlapping the upgrade | 5% longer | 207 to 217 s; 209, 210, 212, 222, 219 and **241 s** |
| Busiest server over the mean | 1.5 | 1.15 |
| Sockets of a Java process; of a server | | 800; 120 |
| Cores of a server, before and during the upgrade | | 0.10, 0.20 |
| Busy share of the machines during it: servers, leader, Spark, Java | | 53%, 28%, 36%, 49% |

**The clients held the load,** where those of 0.2.1 reached 20,000 sockets and never recovered.

**One Java machine was saturated,** which was a mistake of the sizing. It had eight processes, 175 MB/s through its tunnel, and 17 to 46% of its CPU time stolen. Its jobs were up to 11 s late before the upgrade.
From the first waves on it had no idle time and fell behind, by up to 261 s. Every server then looked slow to it: redirects took up to 44 s, one group reached 17 servers, and up to 475 MB were under-replicated.
It caught up after the arrivals had ended, with every answer right. The later runs have five processes on each machine.

**Racks made 34 waves instead of 20.** A server prefers the domain with most of its rack, and that left 14 domains with 21 servers. The 14 waves of one server took 26 s.
`DomainAssigner` now lets no domain need a further wave while the smallest has room. No earlier large run had declared racks.

| Phase of a wave of 16 to 20 servers, in seconds from its start | Median server | Last server |
|---|---|---|
| Flushed and checkpointed | 0.3 to 1.5 | 0.4 to 6.0 |
| The successor listens | 0.8 to 2.2 | 1.8 to 7.5 |
| It serves writes | 1.3 to 2.6 | 2.3 to 8.3 |

No wave waited for the one before. A wave took 4.9 s on average, against 27 s [in 0.2.1](time-breakdown.md). In 12 of the 20, the last server lost its time in the flush, with up to 49 MB dirty, presumably from shuffles that were
placed before it was avoided. In the others it was short of CPU, because up to seven servers of one machine restarted together while later waves' successors warmed up there.

The leader now starts the wave with the shortest flush among the next five, if their successors are ready. Applied to the sampled dirty bytes, a choice among three cuts the sum of the longest flushes from 68 to 55 s, and among five to 46 s. That overstates the gain, because the deferred waves still have to run, and it has not been measured on a fleet.

## Faults during the waves

Seed 3102, a rolling restart. The leader lost power for 20 s; 30 s later a server got SIGKILL; then one machine with eight servers had 100 ms of delay and 5% loss for 30 s;
then a rack of 40 servers was cut off, lost its processes and its caches, and returned after 65 s. Its files kept their unsynced writes.

All 132,644 jobs ended, without a wrong answer, a failed job or a recomputed map. The 1,598 recorded jobs had no violation. The longest redirect was 2.8 s, and a group used at most 4 servers.
Five servers of the rack were in the running wave, so the upgrade paused when they returned without a checkpoint, as it should. `resume` finished it.

| Jobs that ended in 15 s intervals, without the noisiest load machine | Added p99 | Maximum |
|---|---|---|
| From the first wave until the rack's loss: leader, crash and slow machine | 0.5 to **1.25 s** | 5.1 s |
| In the 80 s after the rack's loss | **1.5 to 4.9 s** | **32 s** |
| In the two minutes after its return | **1.2 to 2.5 s** | **9.5 s** |

68 of 67,802 jobs were over 5 s late, mostly the largest ones, and mostly without a wait for an unavailable server. The disks were saturated: repair sent 20 GiB in 35 s, the mean dirty bytes tripled,
and the reads whose cached copy was lost came from disk. For one sample at the rack's return, the status counted all 184 GiB as under-replicated, which is its upper bound until the servers have seen an event.

### The rack's loss on one machine

`upgrade --servers 10 --mb-per-s-per-server 1.68 --read-delay 120s --fault outage --max-waves 3` also loses a tenth of the servers at 116% of the peak. These runs already have reads ahead of write-behind.
The guess was that repair's reads, which count as their application's, hold back the reducers. The variant charged them to one account of an eighth of the weight. Each pair ran side by side on 8 cores of a busy machine.

| Seeds 1, 2, 3 | Added p99, s | Maximum, s | Samples with under-replicated bytes, one a second |
|---|---|---|---|
| Unchanged | 2.0, 2.8, 2.0 | 5.9, 7.9, 6.5 | Not counted, 43, 49 |
| Repair's reads last | Not run, 2.0, 1.9 | Not run, 9.7, 5.7 | Not run, 58, 61 |

The variant gains nothing clear and leaves blocks with one copy for longer, so it was dropped. The remaining servers take 4.0 MB/s of pushes on disks of 5.2, and repair adds about 50 MB of writes to each,
besides its reads and those of the lost cached copies. They are overloaded for about a minute in any order.

## The upgrade from 0.2.1

Seed 3103, without racks. The Spark drivers had the plugin of 0.2.1, and the Java processes the client of 0.3.0. **Its timings are void.** Before `finalize` each application has its own connections,
so a Java process had 9,000 to 18,000 sockets, and their machines had no idle time before the upgrade began. They were stopped in wave 7, which left 91% of the stated load over the whole run, and their jobs have no recording.
A real application has its own processes, so a repeat needs about twice the Java machines.

The upgrade took 624 s, of which the leader of 0.2.1 waited 379 s for standby loads, as [before](time-breakdown.md). The coordinators changed their version, and `finalize` passed under load.
The 109,340 recorded jobs, nearly all Spark's, had no wrong answer, failure or recomputed map; they were delayed by 1.7 s at p99. No server was declared dead.
The recorded Java load had **four violations of the 5 s limits,** of up to 8.3 s. All were in the same 9 s, four minutes before the upgrade, when every server still ran 0.2.1. Their cause was not traced.

The three runs took 416 core-hours. About 30 of them went to copying the whole bundle again after a change to one script in it.

## Questions for the repeats

Two of the three runs were spoilt by too few load machines, and the number and order of the waves have changed since. One machine has one server in each wave, so it cannot answer these:

1. At the peak load, the wide job included, and with no load machine saturated, do 400 servers meet 120 s and the delay targets?
2. Does the upgrade from 0.2.1 keep every answer right at the full load, and do the four violations recur?
3. Do 1,000 servers, 20 at a time, hold the load and finish in 300 s?

The first needs 384 cores, the second 64 more for the Java processes, and the third about 920. The faults are not repeated on a fleet, because one machine reproduces the delay after a rack's loss.

## The repeat to a rebuild

Seed 4101 on `34370175`, with the machines above, five Java processes on each of eight, and the mix at 1.32 MB/s for each server, so that the wide job completes the peak. Servers received 105% of it,
failed and speculative attempts included. **By a mistake in an option it had 1,587 applications, not 3,000.** No load machine was under 44% idle.

All 115,579 jobs were right, with no failure or recomputed map, and the 1,121 recorded jobs had no violation.

| | Target | Measured |
|---|---|---|
| Duration | 120 s | **138 s:** 12 s for the version check, 18 s for the first successors, 95 s for 20 waves, 13 s for the coordinators |
| Added p99 and maximum | 0.1 s or the noise, 2 s | **0.55 s, 2.8 s;** noise 0.36 s, and at most 2.1 s |
| ... by machine: Spark; Java | | 0.24 to 0.37 s; 0.62 to 0.85 s |
| The wide job: last undisturbed; overlapping the upgrade | 5% longer | 196 s; 197 to 203 s. Its pacing and read delay take about 190 s of that. |
| Busiest server over the mean | 1.5 | 1.15 |
| Longest redirect; most servers of a group | 1 s; 3 | 0.70 s; **4** |
| Most under-replicated bytes | 0 | **10 MB** |
| Cores of a server, before and during the upgrade | | 0.10, 0.22 |
| Busy share of the machines during it: servers, leader, Spark, Java | | 60%, 25%, 34%, 38% |

**The choice of the shortest flush worked, and gained little.** The flush set the tail of 4 waves instead of 12, but a wave still took 4.7 s instead of 4.9. The last server was now nearly always on a machine that was
over 80% busy or had a third of its time stolen. The eight servers of a machine share a rack, and so a few domains, and their successors start together on its four cores: 7 s in the median, and up to 19 s.
The 30 s before the first wave have the same cause. A host with one server has neither, but no run shows that.

## The repeat from 0.2.1

Seed 4102, without racks, with 3,064 applications, and two or three Java processes on each of 16 machines. Servers received 106% of the peak, so this run is valid. A first start of the load was stopped after 30 s, to correct the number of applications.

The upgrade took **660 s,** of which the leader of 0.2.1 waited 379 s for standby loads. `finalize` passed under load. All 219,957 jobs were right, with no failure or recomputed map, and no server was declared dead.
The 1,918 recorded jobs had no violation, so the four of the first run did not recur.

| Machines | Added p99, s | Maximum, s |
|---|---|---|
| Ten with Spark and the plugin of 0.2.1 | 0.26 to 0.73 | 2.2 |
| Eight with two Java processes | 0.74 to 1.8 | 4.8 |
| Five with three | 1.3 to 3.6 | 9.5 |
| Three with three, and 20 to 24% of their time stolen | **8.7, 9.1, 61** | **96** |
| All; noise 1.0 s | **13** | **96** |

**The nine processes on the last three machines broke the limit of 5 s for redirects,** with up to 23 s on the worst. Before `finalize` each of a process's 75 applications has its own connections, so these machines had up to 34,000 sockets.
They had under 15% of idle time for 7, 26 and 226 s, and no such interval was found on three others. The wide job took at most 3% longer.

## 1,000 servers

Seed 4103 on `c1d6f7cb`, to a rebuild, 20 at a time: 25 racks on 125 machines of 4 cores, coordinators of 8 cores, 100 Spark drivers and 100 Java processes with 3,027 applications, and a wide job of 7.5 GB in 1,000 x 10,000
on 15 executors. That is 936 cores. The stated mix was 1.32 MB/s for each server, and with the wide job the servers received 105% of the peak. [Whole waves](wave-scheduling.md#domains-of-whole-waves) were added for this run, which would have had 60.

All 348,496 jobs were right, with no failure or recomputed map. The 1,284 recorded jobs had no violation, and no server was declared dead.

| | Target | Measured |
|---|---|---|
| Duration | 300 s | 258 s: 17 s for the version check, 10 s for the first successors, 215 s for 50 waves, 15 s for the coordinators |
| Added p99 | 0.1 s or the noise | 0.97 s; noise 1.02 s |
| ... without the two starved machines below | | **0.61 s;** noise 0.31 s |
| Maximum; without them | 2 s | **28 s; 3.7 s** |
| The wide job: undisturbed; overlapping the upgrade | 5% longer | 208 to 221 s; **264**, 219, 212, **233**, 216, 216 and 224 s |
| Longest redirect; most servers of a group | 1 s; 3 | **6.8 s; 7** |
| Busiest server over the mean | 1.5 | 1.22 |
| Most under-replicated bytes | 0 | **151 MB** |
| Cores of a server, before and during the upgrade | | 0.11, 0.18 |
| Busy share of the machines during it: servers, leader, Spark, Java, executors | | 56%, 27%, 36%, 40%, 33% |

**The p99 equals the noise only because both had a starved machine.** A Spark machine had half of its CPU time stolen for three minutes before the upgrade, which made the noise. A Java machine lost 20 to 41% for 75 s during it,
and was 4% idle. Its five processes had the only redirects over the limit of 5 s, and all delays over 3.7 s but the Spark machine's. The wide job's 264 s were not traced; it wrote before the upgrade and read during it.

**The run found a bug.** After the leadership moved, 862 lease renewals failed within two minutes, most with a timeout after 30 s. The applications had filled the table of 200,000 deletions, and the new leader could forget none:

- It ordered the table by application, so recent deletions were among the first, and the servers needed two inventories of 15 s each to confirm them.
- The deleted attempts of a stored shuffle counted as unapplied whenever a server listed that shuffle.

The leases themselves were extended and no job failed, but deletions waited. The leader now interleaves the applications, and only watermarks count. Each cause has a unit test that fails without its fix; the fix has not run on a fleet.
With a full table, deletions still wait for one inventory of every server after a failover.

The three repeats took 636 core-hours.
