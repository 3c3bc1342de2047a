# The status was clean while a block's last copy was on a failed disk

**Found by** a model, with seed 9510050 of the simulation as it was then. One server was erased while the only other copy was on a failed disk. No server had pending bytes, and the next fault erased that disk before its probe.

**Cause.** A pass over a `replicated` group succeeds although its listing is incomplete, because the other holder is expected to repair. Nothing recorded that the other holder had lost its copy too.

**Fix.** A group is marked when its other copy becomes uncertain: a loss on a watched server, on any server if a copy may be misplaced, or a start after a crash. Only a pass with a complete listing removes the mark.
Marked groups that are no longer pending are reported as `hidden_bytes`. The status adds them to the under-replicated bytes. Locks, upgrades and quotas do not read them, because no wait can copy those blocks.
A missing disk has no known groups, so the same mark exists once for the server, and counts as one byte. Every group is checked again when such a disk returns or is given up.

**What failed, or was rejected.**

- The simulation's disk fault was first made to last until the disk was reported as working. A reviewer (a model) objected that this hid a broken promise, and it was reverted.
- Keeping the groups pending would refuse the lock under which the dead disk is replaced.
- Counting every hidden block would never show the end of the repair after a single disk failure, which is the usual case.
- At first a planned restart with a missing disk counted too, and `history/decommission-missing-disk` never saw the end of the repair. The map of the stop is now loaded although its checkpoint is incomplete.
- A misplaced append alone marked a group too. A tester (a model) showed that the peers' own repair pushes are such appends, so one failed disk was counted for good (`RepairQueueTest.misplacedAppend...`).
- That correction missed a misplaced copy on a server that was already dead, whose crash changes no map. Another tester (a model) got a clean status with 31 MB only on the failed disk. A misplaced append now counts while any other server is dead, so a failed disk can then stay counted without need.
- A deletion starts no scan, so a deleted group stayed counted (seed 15001857). Scans now repeat every 5 s while bytes are hidden.
- Checking marked groups periodically would read a bad sector again and again, and each failure starts a check on the whole fleet. Without it [data was lost](bug-repeated-read-error.md), so it is now done with a growing delay.

**Tests.** `HiddenLastCopyTest`, with and without a restart of the server. It also replaces the disk under a lock, decommissions the server and upgrades the fleet while the disk stays dead.

**Cost.** The count is an upper bound: the server cannot see that its peers had restored the blocks before the second loss. After a crash and a start with a missing disk, or a second loss, the status therefore
shows under-replicated bytes until the disk is given up, and `FaroRepairStalled` fires after 30 minutes. One heartbeat field is new.
