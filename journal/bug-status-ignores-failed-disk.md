# The status is clean while a block's last copy is on a failed disk (open)

**Found by** a model, with seed 9510050 of the simulation as it was then. One server was erased while the only other copy was on a failed disk. No server had pending bytes, and the next fault erased that disk before its probe.

**Cause.** A pass over a `replicated` group succeeds although its listing is incomplete. The hidden blocks are repaired when the disk returns. Keeping each such group pending would refuse the lock under which a dead disk is replaced.

**What failed.** The simulation's disk fault was first made to last until the disk was reported as working. A reviewer (a model) objected that this hid a broken promise, and it was reverted. So a rare seed can fail in this way.

**Not tried,** for lack of time: a count of hidden bytes that the status shows and the admission of a lock ignores.

**Test.** `HiddenLastCopyTest`, which is expected to fail.
