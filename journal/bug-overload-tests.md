# Two runs of the audit required more than is promised

**Found by** the [audit](audit-0.2.0.md#pass-3): `idle-upgrade` and `overload-three` failed every time. A model reran and traced both. The product did not change.

## `idle-upgrade`

After its last arrival, `record-load` resumes all idle jobs in the same instant. The checker limits each stage of a job to 5 s, which includes the work itself and applies
without a fault. The guarantees limit what a stop or failure adds, and say that a read waits for saturated disks. One run each, with the audit's seed and options:

| Run | Violations | Longest `replicated` read | Longest write |
|---|---|---|---|
| Unchanged | 45 | 11.2 s in the burst, 2.6 s before | 6.5 s in the burst; see below |
| **Without any upgrade,** on shared cores | 82 | 13.0 s | 9.7 s |
| With both upgrades and `--finish-time 60s` | **0** | 2.2 s | 2.2 s |

The run fails without its fault, so it does not measure the fault. In the first run the burst asked for 474 MB within 0.7 s, and for 802 MB in all, after 6.4 MB/s for seven
minutes. The eight disks transfer 336 MB in 5 s, and all buffers hold 268 MB. Even with every buffer full of the right blocks, and no write, they need 8 s for the rest.
[disk-scheduling.md](disk-scheduling.md) shows that they are busy throughout, with no amplification. A better order could help some jobs; no proof covers each single wait.

**The first replacement** added `--finish-time 60s`, which spreads the resumptions over a minute and keeps the 5 s for every wait. A reviewer (a model) found it weaker:
the burst also checks that no job fails on saturated disks, and that writes and small reads pass large reads.

**So the unchanged run stays too,** and `check-history` gets its last 20 s as a fault of the impact `saturated_disks`. That excuses only a stage that reads over 1 MiB, and only
from the 5 s. On 8 idle cores and a tmpfs, the unchanged run had 36 violations, all of such reads, and none with that fault. **Its longest write took 4.8 s, so the margin is
small:** the first two runs of the table, on a shared disk and on shared cores, still have 11 and 34 violations under this rule. `HistoryCheckerTest` tests it.

**A wrong lead.** In the first run, `disk` writes took up to 36 s during an upgrade. For those 45 s, writes of 1 KB took about 1 s on all eight servers, which shared
one real disk with other tests. The other runs had their data on a tmpfs, below the same throttle. A later run delayed each `fsync` by 1 s: 15 MB to one partition took 116 s with `disk`
durability, and 0.6 s replicated. The writer's send limit shrinks while a round trip exceeds 1 s, which leaves one slice for each `fsync`. No operation failed, and no
guarantee covers that throughput, so it is only documented as a limit.

The delay of writes in the burst had [its own cause](bug-group-commit-share.md).

## `overload --stopped-domains 3`

One burst cuts the power of three of six servers while their buffers are 70% dirty. Blocks that two of them had acknowledged from memory are gone. The requirements accept
that acknowledgement, cover one crash, and demand the loss error otherwise. To survive it, each write would have to wait for a disk, which is `disk` durability.
The rerun again failed 8 of 40 jobs, all with `DataLossException`, and its redirects took at most 1.9 s.

**The replacement** is the same command. After a power loss of several domains, and only then, a job may fail if its error is a loss that names a partition, and the wire shows for
each named attempt a block that two or more servers acknowledged, none from disk, and all of which lost power. Any other failure, and every time limit, counts as before.
It exits with 0, with 8 explained losses. `MemoryLossTest` tests the rule.
