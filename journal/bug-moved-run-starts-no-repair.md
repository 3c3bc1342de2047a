# Blocks that returned by a relocation started no repair

**Found by** the simulation, with the fault `disk-fault-in-repair`, in a seed of `MembershipChangeTest`. The status was clean while a block had one copy.

**Cause.** A repair skips the runs that have failed a read, and relies on a second check when they return. That check started when the disk passed its probe.
But a failed disk is also emptied: a run that became readable was moved to another disk before the probe, which a disk may never pass.

**Fix.** A batch that moves a run which had failed a read reports the return of blocks.

**Test.** `HiddenBlocksTest.aRunThatIsMovedAfterAFailedReadStartsAnotherRepair`, which fails with the fix reverted.

**Cost.** Each such batch raises the repair epoch, at most once for each heartbeat.
