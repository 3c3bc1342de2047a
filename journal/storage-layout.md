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

## Thresholds in 0.3.0

A run is flushed at these thresholds:

| Trigger | Threshold |
|---|---|
| The run is full | 1/64 of `buffer-size`, from 1 MiB to 128 MiB, because writers at a full buffer wait for a whole run |
| The run is old | 60 s |
| The dirty bytes would take too long to flush | 20 s at the measured disk bandwidth, or 0.25 s shortly before the server's upgrade wave |
| The dirty bytes take too much memory | Half of the buffer. This falls to 1/16 as unread cached runs fill the buffer. |
| A push asks for a disk acknowledgement | Immediately. All such pushes that are waiting share one `fsync`, a **group commit**. |
| A planned restart or a repair needs the run | Immediately |

Runs are appended to **segment** files. A shuffle larger than one full run gets its own segments, which are deleted with it.
Smaller shuffles and group commits share segments. **Compaction** frees the deleted bytes of a shared segment by copying its remaining runs,
30 s after two thirds of it are deleted, or on a disk that is short of space as soon as 1/16 is.

Each disk keeps a **reserve** for compaction and checkpoints, into which no push is admitted: 5% of its size, but at most twice `buffer-size`,
counted as 1 GiB to 4 GiB.

When the driver deletes single attempts, a server stops listing and repairing their blocks. Within 15 s it measures them in each
run's index, stops counting them as stored, and removes the runs that have nothing else. It rewrites a run of which they are a quarter, or 1/16 while its disks are full, and
compacts a segment 10 s after they have left a quarter of it dead. Smaller parts stay until their shuffle is deleted ([reasons](attempt-deletion.md)).
Rewrites take one batch at a time, and wait during a planned restart. After a start, the coordinators repeat the order.

At startup a server loads each disk's checkpoint, which is written every 30 s and at a planned stop,
and scans the later runs, keeping the intact blocks of a torn batch. Repair starts unless the stop was planned, all its segments are there, and none returns that was hidden then.
A segment that cannot be scanned is tried every 10 s, and its disk stays `failed` until then.

A deletion is durable from the next checkpoint. After a crash, deleted blocks can be listed again until
the coordinator repeats the deletion. Readers never select them.

Repair counts no copy on a `failed`, `hung` or `missing` disk, even if it is cached. Nor does it count a run that has failed a read or that a snapshot lacked, until the run
is moved. Readers still try such a run.

| Damage | Lost on this server |
|---|---|
| A block | That block |
| An index chunk | 64 blocks |
| An index directory, or a record header that no checkpoint covers | That run |
| A checkpoint | Nothing |

A start loads all that is stored, even above the heap budget. If a small application meets that budget because of others, its writers use other servers.

With an `fsync` of 1 s, a write with disk acknowledgements of 15 MB to one partition took 116 s, because writers size their pushes to be acknowledged within 1 s.

The first line of the file `objects` is the CRC32C of the store's URI as 8 hex digits, a space, and the URI. Each further line is empty or a key. Keys are appended,
deleted ones remain for up to 30 s, and invalid lines are ignored.
