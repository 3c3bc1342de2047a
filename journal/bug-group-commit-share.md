# A burst of reads delayed `disk` writes by more than 5 s

**Found by** the [audit's `idle-upgrade`](bug-overload-tests.md), whose analysis had shown that the hardware forces the delay of large reads, but not that of writes. A model traced
the [short reproduction](disk-scheduling.md#options), which has 2.5 times the audit's job rate, on 8 idle cores and a tmpfs, with a log line for each read, batch, push and credit.

**Cause.** The writes did not queue behind reads, and hardly waited for credits. They shared the disk with them. In six seconds of the burst, the busiest disk always had a group commit
in progress, and transferred 15 MB for those, 15 MB for flushes and 20 MB for reads. A device divides its bandwidth among the operations in progress, and a disk had only one
group commit at a time. So one job's 10 MB took 8.4 s on a disk that can write them in 1.2 s. The hardware did not force that.

**Fix.** While a disk has a backlog of reads, it runs up to four group commits at once. Each has its own segment, as concurrent flushes do. Nothing changes without such a backlog.
Strict priority would starve reads, and pausing the flush would fill the buffer. Neither was built.

| Three alternating runs, in seconds | Before | After |
|---|---|---|
| Longest `disk` write | 8.4, 8.7, 7.6 | 4.9, 4.7, 5.4 |
| `disk` writes over 5 s | 7, 9, 6 | 0, 0, 1 |
| Longest `replicated` write | 3.5, 4.7, 5.1 | 4.3, 4.1, 3.4 |
| Longest read | 13.2, 12.9, 13.2 | 13.9, 13.9, 13.6 |
| Reads over 5 s | 65, 66, 64 | 67, 74, 71 |

In one run of the audit's own workload, the longest write took 4.2 s and the longest read 10.2 s. Its check passes, with the burst as `saturated_disks`.

**What remains.** The write of 5.4 s had most pushes acknowledged within 0.25 s, but sent almost nothing for 2.3 s, while its server's buffer was full and handed out credits.
The flush that frees the buffer gets about a quarter of a disk with a backlog of reads. A larger share would lengthen the reads, which already miss the limit.
One run on cores that other tests shared still had writes of 7.7 s.

**Test.** `DiskSchedulingTest.fourGroupCommitsShareTheDiskWithABacklogOfReads`. `ReadBurstTest` shows the wait at a full buffer, and is expected to fail.

**Cost.** Large reads in such a burst take about 0.7 s longer. Group commits are smaller during it, so they make more runs and syncs. Each disk has up to three more threads.
