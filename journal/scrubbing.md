# Scrubbing

## Problem

A corrupt copy that no read had met counted as a copy ([bug-unread-corruption.md](bug-unread-corruption.md)). In `history/unread-corruption`, 8 bytes of a segment
are overwritten, and the other holder loses its disk 60 s later. The reader got the loss error. The interval cannot be closed, only shortened, and the
disks are the fleet's scarcest resource.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Check runs older than ten minutes with `checkFlushedBlocks` | That call queues with the jobs' reads. Most shuffles are read and deleted within ten minutes, so they would never be checked. |
| Read every batch back after its write | Doubles the disk traffic at the peak, and finds only bad writes. |
| A continuous pass | An idle server would read its disks all day for data that does not change. |
| Check times in the checkpoint | A format change, for a metric that is wrong for a few hours after a restart. |
| **Check each segment at 30 s, then whenever its age has doubled, at least every 6 hours** | A segment that lives for a day is read about 14 times, one that lives for two minutes twice. |

## Decisions

- **Idle time only.** A step starts when the disk has no other task, and takes about 10 ms. Steps take at most a tenth of the disk's time, which at
  500 MB/s checks 500 GB in 3 hours (calculated). They stop during a planned stop, and while the server flushes ahead of its wave.
- **No cache is touched.** A check has a buffer and counters of its own, so `disk_read_bytes_total` still counts only reads.
- **The segment is pinned only while a step runs.** The standby loader pins before it waits for an idle disk. Copying that would have kept a deleted segment on a
  disk that is never idle.
- **A cached run is written again.** Marking its blocks corrupt, as a read does, would have hidden the intact copy in memory. With `disk` durability the scrubber
  itself would then have lost the block. The run is marked as damaged instead, which counts as no copy, and compaction writes it from the cache.
- **A group that lacks its other copy goes first.** Repair reads the remaining copy anyway, but often from the cache, which says nothing about the disk.

## Checks

`history/unread-corruption` passes on real processes. The effect on job times and CPU time was not measured. Without the scrubber's tick, eight of the nine cases of `ScrubTest` fail; the ninth asserts that nothing is read.

## Replaced tests

`SafeCopyTest.aCorruptBlockThatNoReadHasMetIsNoCopy` was expected to fail. It is now in `ScrubTest` with the same assertion, and waits for the loss report instead of 100 ticks.

## Disks that refuse to open

- After `errors=remount-ro`, ext4 on Linux 6.12 and later shows `rw,emergency_ro`, and `access(2)` permits writing. The directory lock now falls back to a shared one whenever
  the lock file cannot be opened for writing. On an ext4 image with a cleared inode, a store opened in that state, listed the disk as `failed`, and returned its block.
- Entries of `/etc/fstab` are resolved as mount(8) does. `toRealPath` was rejected: it fails for a dangling link, and would hang on an unrelated NFS mount.
