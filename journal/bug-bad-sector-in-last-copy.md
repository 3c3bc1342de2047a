# Readable blocks beside a bad sector got no second copy

**Found by** a stress test (a model) on real processes. With the other copy erased and one bad sector on the survivor, 15 and 3 of 32 partitions
were readable but had one copy after 75 s.

**Causes.** Reading the code for the whole kind found four:

1. One failed read dropped its whole extent.
2. The failure made the run unavailable until the disk's next probe, so the later batches of that run came back empty.
3. A block that could not be read failed its page of the index, which ended the pass before the later pages.
4. A bad sector in one section of a large index hid the whole run from repair, although readers reach the other sections.

**Fix.** Repair reads with `ReadControl.SALVAGE`. Such a read tries a run that has just failed, repeats a failed extent sector by sector, and skips an
unreadable index section. A block that is still omitted counts as hidden, and the pass goes on.

| Option | Problem |
|---|---|
| Halve the failed range | One bad sector fails about eight reads in 1 MiB instead of at most three, and a disk can take seconds for each. |
| Divide the batch in the copier | Cause 2 empties every part after the first. |
| Salvage in readers' requests too | They have another copy to go to, and should fail at once. |

**Tests.** `BadSectorRepairTest` has five positions of the sector.
