# A restarted server copied at 2 MiB/s

**Found by** an independent tester (a model), with `storage/decommission-after-restart`.

**Cause.** Repair runs at half of the measured write bandwidth. A process that takes no writes keeps the initial estimate of 4 MiB/s for each disk.

**Fix.** The answer to a repair's push has the peer's bandwidth, which a process uses until it has flushed 4 MiB itself. Running unthrottled instead would fill the buffers of peers with slow disks.

**Test.** `CopyThrottleTest`, which fails with the fix reverted.

**Cost.** One additive field. If the peers have not written since their start either, the rate rises only with their first flush.
