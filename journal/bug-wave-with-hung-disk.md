# An upgrade stopped a server that could not exit

**Found.** An independent tester, a model, on real processes of `5005d26`: a rolling restart made the blocks of a server's healthy disk unavailable while its other disk hung.

**Cause.** The process closed its ports, but a thread in uninterruptible I/O prevents the exit, also after SIGKILL.

**Fix.** A wave waits while one of its servers reports a hung disk. A maintenance lock is still granted, because a reboot is the remedy.

**Test.** `UpgradeVersionsTest.waveWaitsWhileADiskOfItsServerHangs`.

**Cost.** One hung disk holds the upgrade, which pauses after an hour. A disk that starts to hang during the drain is not covered.
