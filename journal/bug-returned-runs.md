# Returned runs looked like a known bad sector

**Found by** a model, by reading the code: when the current disk [replaces a snapshot](bug-snapshot-under-running-server.md), its runs keep the mark of a read error.

**What is safe.** Such a run is read, moved by a drain, and copied by a repair or decommission. It only does not count as a copy, so the peers keep a further one.
Clearing the mark would be wrong: the run may have had a bad sector before the snapshot was mounted.

**What was wrong.** A disk that passes its probe starts no repair for a sector that was already known to be bad, and the mark made these runs look like one.
So if a transient error hid them from the pass that their return had started, nothing checked them again. By the code, a block whose other copy was lost then kept one copy, and a decommission
could have dropped it. The author (a model) reproduced the missing repair in the store, and did not run the decommission.

**Fix.** Returned runs have their own state, `UNVERIFIED`. They still do not count as copies, and their first failed read starts a repair at the end of the disk's failure, as that of any run does.

**Test.** `DiskSnapshotTest.aTransientReadErrorOfReturnedBlocksStartsARepairAtItsEnd`, which failed before.

**Cost.** None in formats: a checkpoint lists such a run as damaged, as before.
