# One application's groups stopped the repair of all others

**Found by** the author (a model), as a cost of [the start with a full heap](bug-metadata-heap.md). It needs data directories that a version without a heap budget has filled.

**Cause.** While the list of all groups would not fit in the heap, the server scanned none. After a crash elsewhere, the blocks of every application on it kept one copy,
although the guarantees start their repair when the other server is dead.

**Fix.** It scans the applications that have the fewest groups, as many as fit in an eighth of the budget, which was already the size of a list that always fits.
It still reports all its bytes as under-replicated. The map that the queue accounts for now advances meanwhile, so a group that the previous scan may have omitted counts as affected by a loss.

**On the way.** The first version checked the omitted groups only at the first full scan. A reviewer (a model) showed on real processes that an application which came to fit
after a loss was not repaired. It also repeated the partial scan every 250 ms, which took 10 to 17 CPU seconds in 30 s instead of 3. Without an event, it now runs every 5 s.

**Tests.** `FullHeapRepairTest`. `FullHeapIT` shows that the partial scans fit in a real, full heap. The bug itself was shown only in the first test.

**Cost.** The applications that fill the heap still wait for a deletion or a larger `-Xmx`. They are checked within 5 s of the deletion that lets them fit.
`repairsTheLargestApplicationWithoutADeletion` is expected to fail.
