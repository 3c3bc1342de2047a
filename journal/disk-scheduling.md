# The order of reads and group commits on a saturated disk

## Problem

The audit's [`idle-upgrade`](audit-0.2.0.md#failed-runs) ends by finishing all idle jobs at once. Writes with `disk` durability then took up to
9.5 s, and reads up to 11.8 s. The same command on `2ef1a41`, on 6 cores, with a temporary log line for each disk operation, read task and batch:

- **The disks are saturated.** The burst reads 564 MB from them and writes 132 MB. That takes 10.4 s at 8 x 8 MiB/s, and it lasted 11.9 s.
- **There is no amplification to remove in a read:** 564 MB were transferred for 557 MB of blocks. Clients got 804 MB; the buffers hold 268 MB.
- **A group commit got a tenth of its disk,** beside eight reads and a flush. So 8 MB took 8.8 s. A shuffle without a running read could always
  start one, so with dozens of shuffles the reduction to three reads never applied. Each fast small read also raised the limit again.
- **Small reads waited for a thread, twice:** for the index and for the blocks. All eight ran reads of up to 4 MiB for up to 4.4 s. A job of 20 KB waited 7.3 s.

## Options

A reproduction in 100 s, without upgrades and with more writes in its burst:

```sh
bin/faro-bench record-load --seed 610937 --servers 8 --buffer-size 32m --disk-bandwidth 8m --max-idle-time 300s --job-rate 10 --duration 80s --history FILE
```

One traced run each, on 6 cores of a shared machine. Each row changes the one above. Waits are in seconds.

| Variant | 64 `disk` writes: median, maximum, over 5 s | 112 `replicated` writes over 5 s | Reads under 100 KB: mean, maximum | 928 reads: over 5 s, maximum |
|---|---|---|---|---|
| `2ef1a41` | 5.6, 12.9, 32 | 19 | 0.51, 6.3 | 54, 10.3 |
| Weighted fair queueing of whole reads. One runs during a group commit, but a read may bypass those of four times its size. | 2.7, 11.5, 15 | 2 | 0.39, 1.3 | 59, 13.2 |
| Steps of 100 ms, a limit on running bytes, and no bypass | 1.4, 9.3, 5 | 1 | 0.47, 1.3 | 81, 13.2 |
| The fair sojourn protocol instead of fair queueing | 1.8, 8.2, 7 | 1 | 0.31, 1.0 | 68, 13.5 |

- Without steps, a small read needs a bypass, and the bypassing reads of three sizes left a group commit a fifth of the disk.
- Fair queueing of steps shares the disk equally, so every medium read ends with the largest.
- In the last row, reads under 1 MB still waited up to 10.7 s for the server's read memory, in arrival order behind large ones. `MemoryBudget` now lets them
  pass. Its starvation test required that nothing passes; it now requires the bound of 16 times the size.
- **Large reads got slower.** Writes end earlier, so their jobs read earlier, and the disks do the same work.
- Strict priority for group commits was not built. It starves reads under sustained `disk` writes, and idles the disk during each `fsync`.

## The audit's run

One run each on 6 cores; the first was traced. Waits of the final burst, in seconds. No job failed, and no answer was wrong.

| | `2ef1a41` | `b0c434a` |
|---|---|---|
| `disk` writes, maximum | 8.8 | 4.1 |
| `replicated` writes, maximum | 4.0 | 2.5 |
| Reads under 100 KB: mean, maximum | 0.87, 7.3 | 0.38, 1.6 |
| Reads of 100 KB to 1 MB | 1.6, 7.0 | 0.63, 2.5 |
| Reads of 1 to 4 MB | 2.8, 8.0 | 2.0, 5.9 |
| Reads above 4 MB | 5.2, 10.4 | 4.7, 10.5 |
| Length of the burst | 11.9 | 12.2 |
| Violations of `WRITE_REDIRECT_LIMIT`, `JOB_DELAY_LIMIT` | 3, 56 | 0, **31** |

**It still fails,** with 31 reads of over 1 MB. The test is unchanged.

- The reads that begin in the first 0.5 s ask for 476 MB. By 5.5 s, all disks together can transfer 369 MB.
- At the burst's hit ratio of 31%, those reads need 330 MB from disk. The jobs that finish writing meanwhile add about 108 MB before replication,
  and the buffers are full. With the burst's 132 MB of disk writes, that is 6.9 s on perfectly balanced disks.
- This is no proof for every design: a higher hit ratio, or writes that are delayed on purpose, would lower that figure.
- Serving reads in arrival order should shorten the longest wait, and lengthen those of small reads. It was not measured.

## Cost in an upgrade

`upgrade --buffer-size 128m --read-delay 90s --period 30s`, where a third of the reads miss the cache. The two builds ran at the same time, on 3 cores each.

| Run | Added p99, s: before, after | p99 over the best time, s | Remark |
|---|---|---|---|
| 10 servers, 4 waves, seed 3 | 0.74, 0.82 | 1.41, 1.31 | Noise under 0.1 s |
| 20 servers, 6 waves, seed 1 | 0.97, 1.37 | 2.6, 2.5 | Tests ran on the same cores. Noise 2.3 to 4.0 s. |
| 20 servers, 6 waves, seed 2 | 2.6, 10.6 | 105, 172 | Both were overloaded before the upgrade, with a noise of 22 to 28 s. After the change, **28 jobs failed;** the errors that were looked at came from the load generator's limit of 3 GB of direct memory, set for these runs. Not traced. |

The full-scale benchmark, and disks that seek, were not measured.
