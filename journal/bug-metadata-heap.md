# Small commits and shuffles exhausted the servers' heap

**Found by** independent testers (models), with `scale/many-small-commits` and `guards/small-shuffles-exhaust-heap`. Every server exited, also at its next start.

**Cause.** Quotas and flow control count bytes of blocks, but each run, group and shuffle takes heap. A checkpoint was built in one growing array, and read into one.
A checkpoint above 1 GiB was read in part, and so ignored.

**Fix.** `HeapBudget` charges the three kinds of objects before an append creates them. An application may hold three times what is free, so others always find room
while one grows. It gets the quota error; a small one that is refused because of others moves to another server. Recovery charges without a check. Checkpoints pass
through a window of 256 KiB, in the same format.

Merging small runs would raise the limit, but can move blocks behind a reader's paging cursor. Forwarded pushes carry the servers' credential, so repair is not exempt.

**Starting again.** Streaming alone was not enough; recovery also releases each found run as it installs it. With a heap of 128 MiB and a store that 0.2.0 had filled,
0.2.0 cannot open 400,000 runs, and this version opens 550,000 runs or 159,500 shuffles. At 620,000 runs, where 0.2.0 ran out of heap before any checkpoint, it still
needs a larger heap. Its own limit at that heap is about 72,000 runs.

**Tests.** `HeapBudgetTest`, `CheckpointTest`.

**Cost.** With the default heap an application has at most 2.7 million runs on a server. The charges are estimates from the objects' layout.
