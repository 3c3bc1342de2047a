# A coordinator with a hung disk neither handed over nor exited

**Found by** an independent tester (a model), with `coordinator/leader-disk-hang` and `stalled-apply-never-exits`. Two healthy coordinators of three registered nothing for 100 s.

**Causes.** A Ratis leader commits nothing before its own flush, but its heartbeats continue, so no follower starts an election. Nothing watched the flush index.
And a coordinator that had detected a failure closed Ratis, which joins the thread that hangs.

**Fix.** `RaftFailureDetector` watches the flush index and the answers to peers' requests, as it watched the applied index. A leader with peers fails after 10 s without progress, and any other
member after 30 s. Every stop halts the process if it has not finished in 10 s, which only SIGTERM did before.

A leadership transfer was not built: stepping down writes the term to the same disk.

**Tests.** `DamagedStorageTest.hungLogWriteIsAFailure` and `CoordinatorGroupIT.coordinatorWhoseDiskHangsExitsAndCatchesUp`.

**Cost.** A leader whose `fsync` takes over 10 s is restarted.
