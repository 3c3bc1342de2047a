# Reading by ranges

## Problem

A reducer of a 50 TB shuffle reads 100,000 maps and 1.7 million blocks. Version 0.1.0 kept a row for each block: about 200 MB of heap that nobody
accounted for, and 48 MB of index entries in 52 sequential pages before the first byte.

## Options

| Option | Verdict |
|---|---|
| Locate by windows of attempts | Not built. It proves completeness for one window at a time, so a loss would follow delivered bytes. |
| One extent for each run and attempt | Not built. With 10,000 concurrent maps, the 17 blocks of a map are in 17 runs, so there would be as many extents as blocks. |
| Ranges of sequences across runs, fetched by block id | Chosen. One range for each stream and MiB. |
| A summary inside the store | Not built. The server folds the store's pages of entries instead, which leaves the store unchanged. The same two classes serve the client against servers of 0.1.0. |

A range has no run id. So the server searches its index a third time for each fetch, and the same request is valid at any replica, which makes a
hedge one round trip. A range that is cut keeps its whole byte count as an upper bound. That is enough to size batches and to reserve memory.

Only the four windows in flight have a slot for each block. A search of over 16,384 streams is sent as parallel requests.

## Result

`WideReducer` on a quiet 32-core machine: three alternating executions of each version, with two shuffles in each. The times are those of the first
read of each shuffle, after a warm-up with another one. The two buffers can still hold up to two fifths of the blocks.

| | 0.1.0 | Ranges |
|---|---|---|
| Live heap, with the request | 232 MB (186 MB on another machine) | 7.2 MB |
| First byte: the first shuffle of an execution | 1.28, 1.17, 1.16 s | 0.33, 0.19, 0.29 s |
| First byte: the second | 1.11, 1.04, 1.25 s | 0.20, 0.18, 0.16 s |
| Last byte | 2.8 to 3.4 s | 2.0 to 2.4 s |
| Server CPU-s | 3.0 to 5.6 | 2.7 to 3.7 |

The target of 0.2 s is met only once the compiler has seen a read of this size. The search has three sequential steps: the memory of each replica, and then one
disk. In a trace on a busy machine the first two took 33 to 58% of the time. Asking both memories at once would save a part of that, but would double the
index work of every wide read that is cached, so it was not built.

Presized index buffers and starting each part of a wide search on its own thread were added together with a larger warm-up. Their gains were not isolated.
On the shared machine, first bytes took 0.38 to 0.86 s before them and 0.15 to 0.47 s after, at very different loads.

## One memory budget

All reads of a client share `read.total-buffer-size`. A strict limit would deadlock: a task that joins two shuffles holds prefetched batches of one while it
waits for the other. So the limit stops prefetching only, and a caller that waits gets a window of one range beyond it.

A payload that cannot be allocated used to close its connection, which looked like a dead server and ended in a recomputation. It now fails its call with a
local error code. A task that throws on the client's loop can leave any shared queue inconsistent, so it fails every open operation and replaces the sessions.
