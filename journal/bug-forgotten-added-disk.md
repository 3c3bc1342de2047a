# An added disk was forgotten at a planned restart

**Found by** an independent tester (a model), with `storage/add-disk-while-full` and `corrupt-identity`. Both copies of the blocks were lost.

**Cause.** A start finds an added disk only through the list in a configured disk's `identity`. `faro disk add` was content if any disk stored the list, even the added
one alone. And one flipped bit destroyed a list that existed once.

**Fix.** A disk takes writes only when it and a directory of `data-dirs` have stored its entry; otherwise the command fails, and later probes try again. Each directory has
a copy of its identity file. The outdated copy is deleted first, which makes room for the new list on a full file system, so the tester's command succeeds.

**Tests.** `DiskReplacementTest.anAddedDiskTakesNoWritesUntilAConfiguredDiskListsIt` and `aCorruptIdentityFileLosesNoAddedDisk`.

**Cost.** One more small file in each data directory, which earlier versions ignore.

**Limit.** If every directory of `data-dirs` is replaced while the server is down, nothing leads to an added one.
