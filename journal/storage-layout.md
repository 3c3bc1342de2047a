# Storage layout and recovery

## Problem

One store must serve 256 MB and 100 GB buffers, 100-byte and 1 MB blocks, and one huge shuffle or
thousands of small ones. Heap must not follow the block count. After a crash it must list exactly the
blocks that it can read, because repair compares those lists.

## Decisions

The alternatives in this table were reasoned about, not built.

| Decision | Alternative | Why |
|---|---|---|
| A run belongs to one partition group | One run for each shuffle | Its header carries the placement and the single-copy mark, so repair needs no other persistent state. A batch of runs still takes one sync. |
| An append verifies and copies; the index is built at the first read or flush | Index on append | No work for each block under a lock, and the index of dirty data stays off the heap. |
| Index chunks of 64 entries behind a fixed-size directory | One delta-encoded stream | A lookup of one partition in 300,000 entries reads under 180 KB of a 1.3 MB index (`ReadTest`). |
| A group commit writes ordinary runs | A write-ahead log and a later sorted copy | Half the writes and one recovery path. The cost is small runs in `disk` durability. |
| Segments are opened for each task | A descriptor cache | Descriptors are bounded by threads. Opening took 2% of the samples in a write-and-read profile. |
| One checkpoint for each disk | One for the store | A lost disk takes only its own map with it. |
| Header checksums are salted with a random segment id and the offset | Stop at the first bad header | A scan can pass damage without accepting a header from a payload. |
| A commit record after each background sync | Verify the last batch of every segment | Recovery would read up to one run for each file: 3 s each on a 5 MiB/s disk. |
| Hangs are timed in maintenance ticks | The clock | A paused process would find all its disks hung. |

## The planned-stop claim

A checkpoint that names an incarnation suppresses repair. If the server resumed, or restarted without
reaching a coordinator, then took pushes and crashed, the old claim would still be on disk. So a store
takes no append until a newer checkpoint without the claim is durable, and deletes no segment while it
is stopped.

## What the tests found

`StorageCrashTest` crashes the store before each disk operation of a workload, and again during its
recovery, on disks that tear unsynced sectors.

- Recovery kept the intact blocks of a torn run and marked the others. Compaction then copied the run
  and added a commit record, and a power loss came before the next checkpoint. The marks were gone, so
  the server listed six blocks that it could not read, and repair would have counted them. A record header
  now flags a run that was copied with known damage, and a scan verifies it.
- After that fix, 28 of 30 seeds passed at every step. The other two stopped at the test's own check that
  the workload compacts something, before any crash step. The build runs seeds 1 to 3.

`ReadTest` showed that a map-range read always decoded a run's last chunk, because that chunk has no
next directory row to bound it. The run's highest partition and attempt now bound it.
