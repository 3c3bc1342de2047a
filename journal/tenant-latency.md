# The delay of small jobs beside a saturating neighbor

## Problem

After [tenant-isolation.md](tenant-isolation.md), `noisy-neighbor` still added up to 0.47 s to a victim's p99 (0.54 s during an upgrade) against a target of 0.2 s,
and the shares of reads missed their weights by up to 16%.

## Roofline

A disk of 5 MiB/s takes 50 ms for a read step of 256 KiB, which is one block and cannot be divided, and as long for the two write steps that run together.
The victim's largest job has 560 KB on one disk, or 107 ms. Each time that it leaves the disk idle, one step of the aggressor starts:

| Job | Sequential waits | Least added delay at p99 |
|---|---|---|
| Read from disk | One. Its block reads are queued before its index reads end. | 0.05 s |
| `disk` write | Up to three group commits, with a sync between them | 0.15 s |

## Trace

A temporary log line for each step showed that the size of the aggressor's steps was not the main cause. The order was.

1. **The flush of a victim's blocks counted as its usage.** Beside an aggressor of its own tenant, it then had 2 to 3.4 MB of 11, and its reads took turns with the flush. They ended when the client's hedge answered, after 0.5 s.
2. **Its tenant's write-behind went first.** With three of four servers, the victim's dirty bytes grew until its flush was urgent. That flush then used up the tenant's lead, and a group commit waited up to 0.3 s for each step.
3. **Long steps started beside its short ones,** because those were under the limit of running bytes, and halved their rate.
4. **An access cost 16 KiB, or 3 ms, which this disk does not spend.** The charged bytes were at 2.97 to 1. But the tenant that stored its shuffles second had more runs, and about 1.3 accesses for each step.

## Options

Seed 3171 and `--work BOTH`, one run each on tmpfs, with up to six clusters on 6 cores. The victim's p99 beside the aggressor is in seconds, for `disk` jobs and then for reads.
Alone it was 0.12 to 0.21 and 0.10 to 0.20. Each row changes the one above.

| Variant | `OWN` | `ONE`, upgrade | `OWN`, upgrade | Weight error of reads |
|---|---|---|---|---|
| Before | 0.42, 0.66 | 0.43, 0.23 | 0.34, 0.43 | 0.066 |
| An access costs 4 to 16 KiB, by the disk's peak bandwidth. A small reader may double its tenant's share of reads, and larger applications start nothing beside it. | 0.26, 0.39 | | | 0.005 |
| **Chosen:** only reads and group commits count as a light holder's usage, among tenants too. No step over 5 ms starts beside a more urgent one. | 0.25, 0.18 | 0.25, 0.17 | | |
| Rejected: a more urgent step also starts at once, beside the running ones | 0.30, 0.25 | 0.28, 0.20 | 0.29, 0.26 | |

The weights gain from the access cost alone, since that run has no light holder. The parts of the other rows were not measured separately.

- **Starting at once was worse.** The aggressor's reads are more urgent than its own flush too, so it had four steps in progress.
- **Comparing a reader with the largest backlog broke the shares.** Backlogs decay, so one of 50 equal readers always looked light, and a write got 0.33 instead of 0.5 in `DiskQueueTest`. A reader must now be light even if all others were like it.
- **A high weight must not make a tenant light,** or its reads starve its own flush. That was found on paper.
- **Charging measured time was not built.** Steps overlap, so an index read would pay for the slices of others that it waits behind.
- **Keeping the disk idle during a victim's sync was not built.** It would save up to 0.1 s, but one slow `fsync` would idle the disk for all.

## Results

New seeds on tmpfs and 6 cores, two of which other programs used too. The table has the largest added p99 of any kind of job, in seconds.

| Seed | Clusters at once | Nine variants | `--upgrade --work BOTH --duration 20s` | Weight error | Total throughput |
|---|---|---|---|---|---|
| 8201 | 6 | **0.59** | **0.43** | | |
| 8202 | 6 | **0.38** | **0.37** | | |
| 8301 | 4 | **0.44, 0.43 and 0.23**; the other six up to 0.10 | 0.14 (`OWN`) | 0.030 (all three) | 0.99 |
| 8302 | 4 | 0.13 | 0.13 (`ONE`) | 0.027 (reads) | 0.98 |
| 8303 | 4 to 5 | 0.09 (`ONE` and `OWN`, `BOTH`) | 0.02 (`MANY`) | 0.028 (reads) | 0.99 |

- **The target is missed when the cores are saturated.** They were 95% busy for most of seed 8202, and `replicated` jobs, which use no disk, took up to 0.76 s in the first two rows, also without an aggressor.
  The three misses of seed 8301 ran at the same time, in clusters whose `replicated` jobs all took 0.3 s, while the cores were 99% busy for a moment. These runs were not traced.
- **Parallel clusters also raise the p99 alone,** from 0.12 s to 0.13 to 0.28 s for `disk` jobs, which lowers the difference. Beside the aggressor, the other runs of the last three rows had 0.20 to 0.34 s for `disk` jobs, and 0.13 to 0.22 s for reads.
- In 4 of 38 variants, the disks moved only 16.5 to 17.4 MB/s instead of 20 to 21. A repetition of one with its seed gave 20.9, and 20.7 before the change. The cause was not found.
- A device with slow syncs was not measured.

Four later runs of `b12805ba` had 22 cores and a raised priority, three runs at once beside other tests:

| Seed | Options | Added p99, s | Weight error | Total throughput |
|---|---|---|---|---|
| 8411, 8412 | The defaults | 0.093, 0.10 | 0.049, 0.027 | 0.99, 0.99 |
| 8413, 8414 | `--upgrade --work BOTH --neighbors ONE,MANY,OWN --duration 20s` | **1.04**, 0.20 | | |

**During an upgrade the target is not met reliably.** Both maxima are `disk` jobs beside `ONE`. In seed 8413 its reads also took 0.57 s, while `replicated` jobs took 0.03 s, so the CPU does not explain it. It was not traced.
Four runs before these were invalid, because their clusters shared one `--dir`, which the scenario now refuses.

## Cost

`upgrade --servers 8 --read-delay 60s --buffer-size 128m --period 30s --warm-up 10s`, with both builds at the same time on 3 cores each. Almost no read misses the cache there.

| Seed | Added p99, s: before, after | Noise, s |
|---|---|---|
| 8101 | 0.31, 0.24 | 0.04, 0.21 |
| 8102 | 0.19, 0.20 | 0.66, 0.62 |

One tenant's `throughput --servers 3`, alternately, in GB/s. Other programs' load varied by more than any difference, so these runs show only that there is no large loss.

| Options | Before | After |
|---|---|---|
| `--shape large --size 2g --buffer-size 1g` | 0.73, 1.11, 0.73 | 0.76, 0.92 |
| Cold reads: `--buffer-size 64m --size 960m`, the read rate | 0.36, 1.05 | 1.14 |
