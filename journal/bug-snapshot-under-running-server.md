# A disk's older snapshot counted as a copy

**Found by** a tester (a model), as a lead. The author (a model) reproduced it three ways on real processes with two servers. Each time the status showed no under-replicated
bytes, and readers got `DataLossException` after the other server was erased.

| The snapshot is mounted | What the server did |
|---|---|
| After the disk has become `missing` | It took the disk back, and repair counted the cached runs that the snapshot lacks. |
| Between two operations | It noticed nothing. |
| The same, and then a batch is appended | It wrote beyond the file's end. The hole restored the size, so even the next start found a whole checkpoint and started no repair. |

**Cause.** A disk is known by its id, which a snapshot shares. Only a start compared the files with what had been written.

**Fix.** Segments only grow, and their names are never reused, so a file's size shows which runs it has. `SegmentLengthCheck` compares it before each append, at each
checkpoint, and in the probe of a failed or missing disk. Absent runs are marked as lost, which starts a repair. All three histories then kept their data.

Comparing the directory's device and inode was rejected, because it misses files that are restored in place. The first version kept the marks for good, so a snapshot
that was mounted by mistake would have caused loss errors after the right disk's return. A segment that has its length again is now read again.
A reviewer (a model) showed that this took until the next checkpoint, and under a lock until its release. Short segments are now checked at each tick, every 0.5 s.
A second reviewer (a model) showed that runs which only a read had found absent stayed lost until a restart, and that a decommission then dropped them. Such a read now marks its segment as short too.

**Tests.** `DiskSnapshotTest`.

**Cost.** One `fstat` for each batch, and one `open` and `fstat` for each segment every 30 s; not measured. On an idle disk, an unnoticed swap still counts until the next checkpoint, as an unmount does.
