# Small commits and shuffles exhausted the servers' heap

**Found by** independent testers (models), with `scale/many-small-commits` and `guards/small-shuffles-exhaust-heap`. Every server exited, also at its next start.

**Cause.** Quotas and flow control count bytes of blocks, but each run, group and shuffle takes heap. A checkpoint was built in one growing array, and read into one.
A checkpoint above 1 GiB was read in part, and so ignored.

**Fix.** `HeapBudget` charges the three kinds of objects before an append creates them. An application may hold three times what is free, so others always find room
while one grows. It gets the quota error; a small one that is refused because of others moves to another server. Recovery charges without a check. Checkpoints pass
through a window of 256 KiB, in the same format.

Merging small runs would raise the limit, but can move blocks behind a reader's paging cursor. Forwarded pushes carry the servers' credential, so repair is not exempt.

**Tests.** `HeapBudgetTest`, `CheckpointTest`.

**Cost.** With the default heap an application has at most 2.7 million runs on a server. The charges are estimates from the objects' layout.
