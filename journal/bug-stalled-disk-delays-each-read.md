# A hung disk delayed each new read until the next tick

**Found by** an independent tester (a model), with one hung disk under a sequential `replicated` job that read uncached shuffles. For the 20 s until the disk counted as `hung`,
each read that selected it waited 0.2 to 0.5 s. The waits summed to 11 to 14 s, against the limit of 5 s.

**Cause.** Only the maintenance tick, every 0.5 s, failed the reads of a stalled disk. A read that arrived during the stall was queued until the next tick, and
the client remembers a failure only within one read.

**Fix.** A read that may use another replica fails at once while a read of its disk has stalled. It no longer takes a thread or a position in the disk's queue.
A reader without another copy asks again without that flag, and waits, as before.

**Test.** `DiskFailureTest.failsAFetchAtOnceIfAReadHasAlreadyStalled`.

**Cost.** A stall that ends within the next 0.5 s now sends those reads to the other replica too.
