# One application's end lowered the default quota of the others

**Found by** an independent tester (a model). After an application had ended, the quota fell from 399 to 316 MiB, and the writes of another one with 367 MiB failed. There was no fault.

**Cause.** The leader took a disk's size to be its stored blocks plus its free space. Deleted blocks in shared segments are in neither until a compaction, which may never be due.

**Fix.** Servers report the length of their segments, and the size is that plus the free space. A deleted segment counts until the free space is read again, so the sum has no dip.

**Rejected.** A size that never falls needs no new field, but would not follow other users of the file system.

**Tests.** `ApplicationsTest.deletedBlocksThatAwaitCompactionDoNotLowerTheQuota`, which failed before, and `FullDiskTest.occupiedBytesFollowTheSegmentFilesThroughDeletionsAndARestart`.

**Cost.** One additive field. The disks of servers of 0.2.0 and earlier are measured as before.
