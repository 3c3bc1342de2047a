# Promise check of 0.3.0

A model that wrote none of the code listed what the requirements and the documents promise, recorded what clients sent and got back while real processes
failed, and checked the records. **No run had a wrong answer, an unpermitted loss or a job that failed in an upgrade.** Two runs exceeded the limit of 5 s on saturated cores.
The product was not changed.

## Method

| Load | Recorder and checker |
|---|---|
| `faults`, `record-load`, `check-history` | The project's own |
| `random-faults`, `random-load`, `power-loss` | Those of the [audit of 0.2.0](audit-0.2.0.md), unchanged |
| `upgrades`, `admission`, `objects`, `tenants-and-tls` | New, and not part of the project. They extend `random-faults`. |

In the new runs, each node and client has a network namespace, and each node its supervisor. Two clients, of two tenants unless noted, run skewed jobs with failed and speculative attempts, both replication modes,
and a quarter or half with `disk` durability. The checker compares the length and checksum of every stream with the committed attempts, and lists every server's blocks after each repair.
It checks the waves against five samples of the status in each second.

`upgrades` alternates upgrades, rollbacks (also in mid-upgrade) and rolling restarts. A fault starts at a wave's drain, at `RELEASED` or at `LISTENING`, and hits the wave, one of its servers,
another server, a rack or the leader:

- Servers: SIGKILL or SIGSTOP of the old or the new process, SIGKILL of the supervisor, SIGTERM, a paused host, a power loss without FIN, a partition from all or from the coordinators, and an old or empty disk.
- Coordinators: a kill of one or all, a pause, a partition, and an old or empty disk.

Only `faults` and `power-loss` drop unsynced writes. All processes shared 8 cores. *Idle* is their mean idle share, and *saturated* the seconds with under 10% idle, which are mostly starts of JVMs.

## Promises

| Promise | Source | Checked by | Result |
|---|---|---|---|
| A block is acknowledged only on disk, or in memory on two servers of different domains and racks | Requirements, guarantees | `faults` on the wire; block lists | Held |
| Saved blocks survive one server's crash; if `replicated`, also its disks, its domain or its rack | The same | All runs | Held |
| Saved blocks survive planned restarts of any number of servers | The same | `faults`, `random-faults`, `power-loss` | Held |
| A read has every committed byte once, and nothing of other attempts | The same | All runs | Held |
| Damaged data is never delivered | Guarantees | `faults`, `random-faults`, `random-load` | Held |
| A loss gives an error that names the partition; intact data is never reported lost | Requirements, guarantees | All runs with erased disks | Held |
| No job fails in an upgrade or rollback, and reads wait at most 120 s | The same | `upgrades`, `faults` | Held; the longest wait was 15 s, for the only copy on a stopped server |
| Writes move within 5 s; one failed server or rack delays no `replicated` job by more | The same | All runs | Exceeded in two runs, on saturated cores; otherwise no such operation took over 2.1 s in the new runs |
| Running jobs need no coordinator | Guarantees | All coordinators killed or isolated | Held |
| When the status shows no pending repair, each block has two independent copies, also with recorded repair peers | Guarantees, server | Block lists | Held |
| Data is deleted only on order, and deletions free all space | Guarantees | Block lists, stored bytes and the bucket at the end | Held |
| A coordinator with an old or empty disk catches up before it votes | Coordinators | `faults`, `upgrades`, `tenants-and-tls` | Held |
| An erased server gets a new id, and takes over its name, domain and upgrade step | Coordinators | Erased servers in their own wave | Held, judged by the reads and the upgrade's end |
| An application uses a subset of a fleet of over 40 servers; a client's applications share connections | Architecture, Java client | 44 servers; 3 to 40 applications in a client | Answers right; the subsets' sizes and the connections were not counted |
| Reads continue through a process handover | Storage | Reads of the only copy in upgrades without a fault | Held; at most 0.34 s |
| After a crash in a handover, the upgrade ends or pauses, and `resume` or a repetition completes it with one version | Storage, upgrading | `upgrades` | Held |
| A wave has one domain, waves do not overlap, and each server restarts once in any order of waves | Upgrading | Status samples | Held; slow disks changed the order in four runs |
| No wave starts while another domain has a silent or draining server, or lacks headroom | Coordinators | Status samples, `admission` | Held as documented; see [Admission](#admission) |
| Nodes of 0.2.1 work through an upgrade and a rollback | Changelog | `upgrades` from 0.2.1 | Held, with clients of 0.3.0 |
| A tenant's quota, application limit and revocation hold; a deletion frees its quota | Operations, security | `tenants-and-tls`, after old and empty coordinator disks | Held; 46 and 48 MB were committed under a quota of 42 MB |
| TLS turns on with rolling restarts; `required` is refused while a driver uses plaintext | Security | `tenants-and-tls`, with a fault in each restart | Held |
| Uploaded data outlives all servers; an outage of the store only delays; no object leaks | Object store | `objects`: resets, lost responses, and late requests and responses | Held, on SeaweedFS |
| Spark jobs see nothing of these faults, and recompute after a loss; a sealed shuffle never changes | Spark | PySpark in `upgrades`, then all servers erased; `faults` | Held; the random shuffle failed as nondeterministic |
| No Flink task fails in an upgrade or after a killed server | Flink | Batch jobs without a restart strategy in `upgrades` | Held |

Not checked: 400 servers, full-size buffers and the split storm; restarts of 90 s; shares by tenant weight; key rotation and access between applications; lease expiry; `coordinator recover`; `finalize` under faults;
the scrubber; Spark's fallback, separate executors and Comet; Flink's recomputation and failover; AWS, deleted or damaged objects; systemd and Kubernetes.

## Runs

Seed 5130 ran at `eff1f2ed`, the others at `34370175`. The second version was the same code as 0.9.0. Up to three runs shared the cores, and other tests joined them during the last rows.
The new runs and `random-faults` checked over 100,000 reads, 400 waves and 450 handovers.

| Load | Seed | Servers | Faults | Idle | Saturated | Result |
|---|---|---|---|---|---|---|
| `power-loss` | | 2 | 6 | 39% | 5 of 58 s | Passed |
| `faults` with a Spark job | 5101 | 6 | 41 | 34% | 180 of 711 s | **Five delays of 5.0 to 6.6 s** |
| `random-faults` | 5102 | By seed | 20 | 25% | 63 of 262 s | Passed |
| The same, overlapping coordinator faults | 5103 | 6 | 16 | 37% | 85 of 302 s | Passed |
| `tenants-and-tls` | 5110 | 4 | 7 | 22% | 83 of 202 s | Passed |
| `objects` | 5111 | 6 | 17 | 54% | 35 of 297 s | **Two jobs waited 5.8 and 6.9 s in total** |
| `upgrades`, two servers in a wave, three racks, slow disks | 5112 | 12 | 10 | 56% | 44 of 305 s | Passed |
| `admission` | 5113 | 12 | 1 | 55% | 6 of 74 s | **A wave started under overload** |
| `upgrades` with PySpark and `record-load` | 5114 | 6 | 10 | 37% | 42 of 337 s | `check-history` passed. `record-load`, which does not know the faults, reported an erased `disk` shuffle. |
| `upgrades`, faults in the wave | 5115 | 5 | 7 | 36% | 41 of 321 s | Passed |
| `upgrades` from 0.2.1, one tenant | 5116 | 5 | 7 | 31% | 48 of 329 s | Passed |
| `upgrades` | 5117, 5118 | 6 | | | | Stopped: their Flink load had invalid options |
| `upgrades`, two racks | 5119 | 6 | 7 | 39% | 23 of 263 s | Ended by a [bug of the check](#mistakes-of-the-check); no violation until then |
| `upgrades` with Flink | 5120 | 5 | 4 | 35% | 21 of 171 s | Passed |
| `upgrades`, signals to single processes | 5121 | 5 | 11 | 26% | 67 of 263 s | Passed |
| The same, also beside the wave | 5122 | 6 | 11 | 40% | 49 of 224 s | Passed |
| `upgrades`, two servers in a wave, with Flink | 5130 | 12 | 3 | 49% | 25 of 168 s | Passed |
| `admission`, two racks | 5130 | 12 | 0 | 53% | 9 of 106 s | Did not reach its overload |
| `objects` | 5130 | 6 | 10 | 58% | 3 of 206 s | Passed |
| `upgrades` with PySpark and `record-load` | 5130 | 5 | 8 | 33% | 27 of 176 s | Passed |
| `tenants-and-tls` | 5130 | 4 | 8 | 32% | 26 of 161 s | Passed |
| `random-faults` | 5130 | By seed | 4 | 38% | 25 of 96 s | Passed |
| `faults`, eight kinds | 5130 | 6 | 8 | 40% | 26 of 117 s | Passed |
| `admission` | 5131 | 12 | 1 | 2% | 208 of 224 s | Stopped in the listing of 2,000 shuffles; no violation until then |
| `random-load` | 5134 | 6 | 15 | 5% | 99 of 114 s | Passed |
| `upgrades`, up to three servers in a wave | 5132 | 44 | 3 | 10% | 122 of 189 s | Passed |
| `admission`, without that listing | 5131 | 12 | 1 | 12% | 77 of 117 s | Passed |
| `faults`, four kinds | 5133 | 44 | 4 | 1% | 226 of 241 s | Timed out while all servers started empty, so its history was not checked |
| `faults` with a Spark job, only `rolled_back_disks` | 5101 | 6 | 20 | 24% | 82 of 308 s | Passed |

## Delays

- **Seed 5101.** All five came in one `rolled_back_disks` fault, during 37 s in which the cores were almost never idle, because two other runs shared them. The guarantees exclude a client that is starved of CPU.
  With the same load and 20 such faults on less busy cores, the longest delay of a `replicated` job was 1.4 s. That points to the CPU, but the five were not traced.
- **Seed 5111.** Two jobs of over 50 MB wrote through disks of 64 MiB during a decommission, with the cores 0 to 3% idle. The checker adds up their attempts, the work included; the longest took 2.5 s.
  With the same load and no other run beside it (seed 5130), the longest operation in a decommission took 0.3 s.
- The delays on 44 servers after all restart empty remain unexplained: 8 cores cannot start 44 JVMs without saturation.

## Admission

With 80 small applications, a wave waited for as long as the other buffers were 94% full, and the domain with slow disks then went third instead of first. The rule for headroom misses two kinds of overload, both as documented:

- It omits a tenant, or an application, with over a quarter of a buffer. In seed 5113, 20 applications filled buffers of 16 MiB. A wave waited 13 s, and then started while six of the ten other servers were
  at least 90% dirty. The leader's reason had counted four of them. The status does not show the omitted bytes, so the check now uses smaller applications. By the same rule, two or three tenants that fill the fleet delay no wave.
- With two racks, the smaller one takes a copy of every block. In seed 5130 its four of twelve servers stayed 94% dirty and slowed every writer, but that is not over a third.

## Other observations

- After its supervisor was killed, a server's next upgrade waited 10 s for a successor, and then had no overlap.
- After `resume`, the wave of a server that had returned empty waited up to 46 s for readers with `disk` durability, although it only verified that server.

## The repeat after the last fixes

Seed 5201 at `b12805ba`, on 8 cores that were 24 to 43% idle: `upgrades` with two servers in a wave and Flink, `admission`, `objects`, `upgrades` with PySpark, `tenants-and-tls`, `random-faults` and `faults` with eight kinds.
Six passed. **The first had one violation:** 1 MB stayed stored after its Flink job had ended. All coordinators were down for 7 s then, and the job's own cluster waited only 5 s for them at its shutdown,
so the data remained until the lease expired. It now waits 25 s, and flink.md states what happens after that. With that fix (`3a720e0e`) the same seed passed; its timing does not replay exactly, so `FlinkJobManagerIT` covers the case.

## Mistakes of the check

Up to seed 5120, it did not find a node's processes. So 13 signals to the old or the new process hit nothing, and are not counted above. Seed 5119 exposed that, by erasing the disk of a server that still ran.
Seeds 5121, 5122 and 5130 have those faults.
