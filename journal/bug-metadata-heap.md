# Small commits and shuffles exhausted the servers' heap

**Found by** independent testers (models), with `scale/many-small-commits` and `guards/small-shuffles-exhaust-heap`. Every server exited, also at its next start.

**Cause.** Quotas and flow control count bytes of blocks, but each run, group and shuffle takes heap. A checkpoint was built in one growing array, and read into one.
A checkpoint above 1 GiB was read in part, and so ignored.

**Fix.** `HeapBudget` charges the three kinds of objects before an append creates them. An application may hold three times what is free, so others always find room
while one grows. It gets the quota error; a small one that is refused because of others moves to another server. Recovery charges without a check. Checkpoints pass
through a window of 256 KiB, in the same format.

Merging small runs would raise the limit, but can move blocks behind a reader's paging cursor. Forwarded pushes carry the servers' credential, so repair is not exempt.

**Starting again.** Streaming alone was not enough; recovery also releases each found run as it installs it. A real server of 0.2.0 was then filled until it exited,
and started as this version with the same `-Xmx`. Another application's shuffle was read after 40 s. One run each:

| Data | Heap | Count | Next start |
|---|---|---|---|
| Runs | 64 MiB, G1 and serial | 262,000 and 281,000 | Works |
| Shuffles | 128 MiB | 105,000 | Works |
| Groups that are not pinned to the server | 128 MiB | 172,000 | Works |
| Groups that are pinned to it, as clients write them | 128 MiB | 256,000 | **Out of heap in the first scan of the repair** |

Appends to pinned groups start no scan, so 0.2.0 had never needed the repair's copy of the group list, which adds about 180 bytes to each group's 410. A start always scans.
Smaller objects alone could not make up for that. So while the list would not fit, the server scans nothing, and reports all its bytes as under-replicated. It serves reads and
applies deletions. The first scan that fits accounts for every change of the map since. The last row then worked with 260,000 groups.

**Tests.** `HeapBudgetTest`, `CheckpointTest`, `FullHeapIT`. A checkpoint of 1.18 GB and 12 million runs was written and read once outside the tests.

**Cost.** With the default heap an application has at most 2.7 million runs on a server. The charges are estimates from the objects' layout.
A server that has inherited over 3.6 million groups, with that heap, holds back upgrades until some are deleted. It first repaired nothing, and [now repairs the smaller applications](bug-full-heap-stops-all-repair.md).
