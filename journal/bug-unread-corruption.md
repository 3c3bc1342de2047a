# Open: a corrupt copy that no read has met counts as a copy

**Found by** the audit in [audit.md](audit.md), and shown by an independent tester (a model) with `history/unread-corruption`: a segment is overwritten in place,
and the other holder then loses its disk. The reader gets the loss error, never wrong data.

**Cause.** Blocks are verified when they are read, and nothing reads them in the background.

**Why it stays.** It takes a fault of each of the two copies. No design with two copies survives that, unless the first fault is found before the second, and silent
corruption is found only by reading. A background scan would shorten that interval to its period but not close it, and would read all stored data once in each period.
It was not built or measured.

**Test.** `SafeCopyTest.aCorruptBlockThatNoReadHasMetIsNoCopy`, expected to fail.
