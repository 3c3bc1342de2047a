# One application's groups stopped the repair of all others

**Found by** the author (a model), as a cost of [the start with a full heap](bug-metadata-heap.md). It needs data directories that a version without a heap budget has filled.

**Cause.** While the list of all groups would not fit in the heap, the server scanned none. After a crash elsewhere, the blocks of every application on it kept one copy,
although the guarantees start their repair when the other server is dead.

**Fix.** It scans the applications that have the fewest groups, as many as fit in an eighth of the budget, which was already the size of a list that always fits.
It still reports all its bytes as under-replicated. The map that the queue accounts for now advances meanwhile, so the first full scan checks every group.

**Tests.** `FullHeapRepairTest`. `FullHeapIT` shows that the partial scans fit in a real, full heap. The bug itself was shown only in the first test.

**Cost.** The applications that fill the heap still wait for a deletion or a larger `-Xmx`. The end of that wait costs one check of every group.
