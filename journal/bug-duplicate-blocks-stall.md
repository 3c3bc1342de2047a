# A fetch among many copies of one block stalled a server

**Found by** an independent tester (a model), with `guards/duplicate-blocks-stall-server`. One application pushed 170,000 copies of a block, and fetched that id 32,768 times with another length.
The I/O threads stayed busy, and another application's read failed.

**Cause.** For each entry of the fetch, `IndexSearch.find` walked over every index entry with that id in search of the requested length: 5.6 billion steps for one request.

**Fix.** It examines at most 64 entries of one id. Real duplicates come from retries and have the same length, so the first intact one matches.
Refusing duplicates in a push was rejected, because a run also collects the duplicates of several pushes.

**Test.** `DuplicateBlockTest`.

**Cost.** A block is treated as absent from a run in which its first 64 copies are all corrupt.
