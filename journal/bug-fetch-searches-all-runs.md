# A fetch with unknown run ids stalled a server

**Found by** reading (a model), as the same mistake as [the fetch among duplicates](bug-duplicate-blocks-stall.md), and then shown in a test.

**Cause.** After a crash or a repair, the run ids of a fetch can be outdated, so the server searches the other runs. It looked up every such entry in every run.
With 32,768 entries and about 2,000 small runs, ten fetches exceeded the test's timeout of 120 s. Any application could send them, and indexes in memory are searched on the calling thread.

**Fix.** The entries are sorted once, and merged with each index: after a lookup, a binary search skips the entries below the index's next block. A run then costs at most about two lookups for each of its blocks, whatever the size of the fetch.

**Test.** `DuplicateBlockTest.endsAFetchWithUnknownRunIdsAmongManyRuns`.

**Cost.** A block that one fetch names twice, both times with an outdated run id, is returned once. No client does that.
