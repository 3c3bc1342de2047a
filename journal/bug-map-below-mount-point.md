# The cluster map was saved below a mount point

**Found by** a tester (a model), as a lead. The author (a model) reproduced it on real processes: a disk was unmounted under an idle server, another server joined,
and the file `members` appeared on the file system below the mount point.

**Cause.** Batches, checkpoints and identity files check the disk id first. `ClusterMapFile` is outside the store, and trusted the disk's last known state. On another
server's disk at that path, it would have replaced that server's `members`, by which the coordinators tell a replaced host from its successor. No block was lost.

**Fix.** It makes the same check, through `BlockStore.checkMounted`. A mismatch makes the disk `missing`, and the map is saved again when it returns.
No other code of the server writes to a data directory.

**Test.** `UnmountedDiskTest`.

**Cost.** One `open` for each directory and save.
