# Repair skipped the blocks that a transient disk fault hid

**Found by** an independent tester (a model), with `history/transient-disk-fault` in its three modes. The status was clean with one copy.

**Cause.** A pass over a `replicated` group succeeds on an incomplete listing, because the other holder is expected to repair. Nothing started another pass when the blocks returned.

**Fix.** The end of a hang, a remount, a passed probe, a rescan and `faro disk add` report the return, which raises the repair epoch. A start is not clean if a disk with runs
returns, or if a segment was unscanned at the stop.

**On the way.** Reporting after every passed probe would loop on a bad sector in an index: the repair's listing fails the disk again. So a probe reports only if a run
failed for the first time, or an earlier probe failed too. The first version called a start unclean for any run that the checkpoint lacked. A reviewer (a model)
showed that an application which ends during the stop's last batch then pauses an upgrade. It also exposed a relocation that finished during the stop's checkpoint, and was
listed twice or not at all. Such a relocation is now discarded.

**Tests.** `DiskFaultRepairTest`, `HiddenBlocksTest.theEndOfADiskFaultStartsAnotherRepair` and `aDiskThatReturnsAtAPlannedRestartStartsARepair`,
`SafeCopyTest.aKnownBadSectorStartsNoEndlessRepair`.

**Cost.** A transient fault raises the repair epoch twice, not once.
