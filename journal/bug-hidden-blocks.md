# Blocks that a disk hid were reported as lost

**Found by** independent testers (models), with `storage/read-unmounted-disk`, `read-error-in-recovery`, `shifted-mounts`, `missing-while-draining` and
`client/eviction-on-hung-disk`. Readers got `DataLossException` for intact data, in some cases until a restart.

**Causes.** The store called its answer complete unless it had a positive sign of trouble, and five states gave none. A segment below an absent mount looked
deleted. A segment that recovery could not scan was never scanned again. An absent disk lost its entry when another disk took its path. "Draining" and "drained"
were one flag. A run that was evicted from a hung disk was marked only at the next tick.

**Fix.** An answer is incomplete while a listed disk id is absent or a segment is unscanned, and whenever a read of it met an I/O error. A run's availability follows
from its disk's state. An absent file proves a loss only after the disk id has been checked. A disk leaves the list only when it is drained, replaced or given up with
`faro disk drain --force`. Unscanned segments are tried again every 10 s. The identity file has four drain states, of which earlier versions read all but 0 as "draining".

**On the way.** Detaching a disk as soon as it is unmounted would have unified two states. It turns the cached runs dirty, so a server with one disk could not have stopped.

**Tests.** `HiddenBlocksTest`. `DiskFailureTest.reportsSegmentsThatDisappear` erased the identity files too and expected a loss, which is the bug; it now deletes only segments.

**Cost.** A directory that leaves `data-dirs` without a drain is now `missing`. Until the operator adds it or gives it up, a real loss on that server is a timeout, not a loss error.
