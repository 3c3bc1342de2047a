# Two credit tests run with the detection of stalled disks again

`RequestTest` and `CreditTest.admitsRedirectedPushesAndCreditsWhileOthersWait` [had it turned off](bug-hung-disk-blocks-writes.md), through a disk timeout of one hour.
One method of each blocks the disk to keep a credit waiting. After 2 s the server refuses that credit on purpose, so the original setup passed only if the test got there sooner.

Both classes have the default storage settings again. The store counts an operation's age in maintenance ticks, so the two methods pause those ticks and run three themselves.
The write is then 1.5 s old on any machine, and the credit must still wait for another 0.5 s of real time. The original assertions follow unchanged.

That is stricter than the original, which never checked how long a credit survives. With a fourth tick, both methods fail. `StalledDiskCreditTest` covers that refusal in real time.
