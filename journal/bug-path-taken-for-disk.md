# A path was taken for a disk

**Found by** independent testers (models), with `storage/write-below-mount-point`, `replace-dead-disk`, `replace-drained-disk`, `unmount-drained-disk`, `add-foreign-disk`,
`add-disk-alias` and `guards/disk-drain-reaches-other-cluster`. Writes landed below a mount point, and the documented disk replacement did not work.

**Causes.** The check of a mount accepted any `identity`, so a batch could be acknowledged on another disk at that path, and a new list of disks was written without it. `faro disk add` of a known path inspected nothing. A drained disk
stayed locked. Opening the lock file through a symbolic link released the process's POSIX lock. The disk commands trusted an address.

**Fix.** The disk id is checked around each batch and checkpoint, and before an identity is written. A mismatch or a finished drain unlocks the disk. `faro disk add` inspects what is
at the path, and detaches the disk that was there; its cached runs are written again. A process remembers the file keys of the directories that it has locked.
The commands bind their credential to the cluster and compare the server id.

An empty directory is not formatted while a mount is absent that `/etc/fstab` lists, or that its missing disk had. That narrows the gap at a first start, which
[disk-safety.md](disk-safety.md) left. A manual mount or a mount unit is still not noticed there.

**On the way.** The first check read `identity`. On the tests' throttled disks each such read queues behind other transfers, so the id is now in the name of the file's copy.
A reviewer (a model) got past the check of the mount with the unassigned identity that a refused start leaves. `faro disk add` now ignores it, as a start does.
A drained added disk is no longer inspected at a start, because it may have gone to another server.

**Tests.** `DiskReplacementTest`, `MountTablesTest`, `AdminClientTest`.

**Cost.** One more `open` for each batch; not measured. The identity file has each disk's mount point, which earlier versions ignore.
