# The largest shuffle

`largest-shuffle` keeps the counts of the largest published shuffle, 200,000 maps and 50,000 partitions, and makes it sparse. Its dense part has streams and runs of 1/128 of their size,
because a server's heap and checkpoint follow its runs: with the smallest blocks, a run would have 14 times too many, and the extrapolation would be that much too low.

## What grew with maps times partitions

| Where | Finding | Change |
|---|---|---|
| `CommitRegistry`, heap | One bit for each stream: 1.25 GB, also for a sparse or a dense shuffle | It lists the empty or the nonempty partitions if that is smaller: 55 MB measured for the sparse case, and 30 MB extrapolated for the dense one |
| `CommitRegistry`, time | A request tested each stream, and a commit scanned its partitions under the lock | A request visits only nonempty streams, and the scan needs no lock |
| Handle | 1.6 KB on 6 servers; it follows the servers | None |
| Servers | Extrapolated for each of 1,000: a checkpoint of 1.7 MB, indexes of 211 MB on disk, and 2.5 MB of heap, which is within the noise of three samples | None |
| Reader | 100 bytes for each stream, with its request | None |
| Spark plugin, by reading | Seal, grants and quota keep a constant for each map. A loss search visits every stream until its 60 s end, and `AdaptiveReads` each map's skipped partitions. | None |

**Open.** If a random half of the streams is empty, the exact set is one bit for each stream, and the registry has 1.3 GB, as Spark's own statuses do. A writer could send empty blocks for the
other half, so that the set is all streams; at full size that is 0.04% more bytes. It needs a flag in the commit record, and was not built.

## Wide shuffles after subsets and byte planes

[performance.md](../docs/performance.md#wide-shuffles) has the figures. The mean push of the SQL part fell from 141 to 55 KB with the same number of pushes, because byte planes cut its bytes by 2.6 times.
Each map sends four passes to 400 groups. A rule for fewer groups was written and dropped: these 400 servers share one disk, and with slow disks the planner is right to use all.
Keeping compressed chunks in the task's memory until the last pass would give about 215 KB. In a profile of the servers' JVM, pushes, reads and flushes had 11% of the samples, and timers, heartbeats and thread wake-ups over half.

`hot-partition --size 2g`, alternating on an overloaded machine; uniform and skewed MB/s:

| | First pair | Second pair |
|---|---|---|
| 0.2.1 | 42.9, 36.8 | 38.3, 34.3 |
| 0.3.0 | 33.2, 35.9 | 40.3, 34.6 |

## BlockLocator

It had the states, the decisions and the calls in 442 lines. `SearchPlanner` now returns each decision as a value, `SearchCalls` sends and records queries, and `BlockLocator` keeps four states and one transition method. No test changed.

## One server in the dense case

Extrapolated to 680 TB on 1,000 servers, one server needs under 10 MB more heap, a checkpoint of 1.7 MB, and 211 MB of indexes.
