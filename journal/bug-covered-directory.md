# A first start without the mount lost its blocks at the next start

**Found by** the author (a model), from the limit that [disk-safety.md](disk-safety.md) left: a data directory that is an unmounted mount point looks new.

**A first start cannot tell.** Without an entry in `/etc/fstab`, it is an empty directory on the root file system, and no node has any history of it. That is also a valid set-up.
The server syncs its blocks there and serves them, so nothing is lost yet. If the disk is mounted under the running server, the directory becomes `missing`.

**The loss came later.** When the disk was mounted between two starts, it covered the files. The server registered as erased, and on real processes readers got
`DataLossException` for acknowledged blocks. The coordinators refused only a mount that had disappeared, not one that had appeared.

**Fix.** They refuse both, and so does `faro disk add` for one directory of several. The error names the mount. After `umount` the server starts with its blocks.

**No fix exists for 0.1.0.** Its coordinators compare no mounts, and its servers report none. Take two histories of a server of 0.1.0, each followed by a start of this version:

| History | Before the stop | After it | Promised |
|---|---|---|---|
| Unmounted | The directory is the mount point of a 900 MiB disk, on a root of 300 MiB | The disk is not mounted | No loss error, because the data is intact |
| Replaced | The directory is on a root of 900 MiB | It is empty, on a root of 300 MiB | The server gets its id back by name, and readers get the loss error |

Both ran on real processes. The coordinator's `server list --json`, with its disk reports, differed only in the random incarnation and the heartbeat's age. The directory, its size
and its entries in the mount table were equal. So any rule, in the server or in a later coordinator, answers both alike and breaks one promise. That includes the two candidates:
refusing a changed capacity, and refusing a directory that is no mount point. The second history exists for any pair of sizes. Of the two promises, 0.2.0 stated the exception
for the first. It remains until a server has run a later version once and the coordinators are upgraded, for a mount point that `/etc/fstab` does not list.

It deletes no block. Under a real coordinator of 0.1.0, the reader got the loss error while the disk was unmounted, and its data after a restart with the mount. Blocks that were
written in between were read again after their files had been moved to another directory, and `faro disk add` of it.

**Tests.** `EmptyDirectoriesTest.refusesAMountThatCoversTheDirectoryOfAFirstStart`, `DiskReplacementTest.refusesToReplaceAMissingDiskByAMountThatCoversIt`.
`refusesAnUnmountedDiskWhoseMountNoEarlierVersionRecorded` is expected to fail.

**Cost.** Moving an erased server's directory onto a new mount at the same path needs `faro server remove` first.
