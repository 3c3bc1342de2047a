# An added disk was forgotten at a planned restart

**Found by** an independent tester (a model), with `storage/add-disk-while-full` and `corrupt-identity`. Both copies of the blocks were lost.

**Cause.** A start finds an added disk only through the list in a configured disk's `identity`. `faro disk add` was content if any disk stored the list, even the added
one alone. And one flipped bit destroyed a list that existed once.

**Fix.** A disk takes writes only when it and a directory of `data-dirs` have stored its entry; otherwise the command fails, and later probes try again. Each directory has
a copy of its identity file. The outdated copy is deleted first, which makes room for the new list on a full file system, so the tester's command succeeds.

**Tests.** `DiskReplacementTest.anAddedDiskTakesNoWritesUntilAConfiguredDiskListsIt` and `aCorruptIdentityFileLosesNoAddedDisk`.

**Cost.** One more small file in each data directory, which earlier versions ignore.

**The first fix left a gap.** If every directory of `data-dirs` is replaced while the server is down, nothing local leads to an added one. The documented steps reach that:
add a disk, drain the only configured one, swap it, restart. On real processes the server then registered as erased, and readers got `DataLossException`.

Heartbeats now carry the directories and whether each was added, and the leader keeps them in the server's record. It refuses a server without an identity that lacks
an added directory, and names it. With that directory in `data-dirs`, the server starts with its blocks. `EmptyDirectoriesTest.refusesAStartThatOmitsAnAddedDisk` and
`DiskReplacementTest.listsAnAddedDiskUntilItIsDrained` test it. This adds two fields, and some bytes for each disk to each heartbeat.
It needs one heartbeat to a leader of 0.2.1 after the addition; without one, no surviving state names the directory.
