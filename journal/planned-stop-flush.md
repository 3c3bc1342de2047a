# The flush of a large buffer

One of three executions of `bin/faro-bench large-buffer` with 32 GB had exceeded a time limit, and the others reached 40 to 52% of
`dd`. Figures are from otherwise idle 32-core virtual machines, a new one for each table.

## The timeout

The limit was 110 s for the whole scenario, set by the script that ran it. The execution that exceeded it was the first on its
machine. On two more new machines, the first execution took 97 and 108 s to fill the buffer, where later ones take 23 to 29 s; the
first of them took 165 s in all. Their planned stops completed, in 12 and 17 s. So the slow part is the first use of the virtual
machine's memory, presumably while the host backs it, and not the stop. No stop hung. The original execution left no log, so
this is a reproduction of its conditions.

## What limited the rate

- **Two batches for each disk.** A batch is indexed, copied and written in sequence, and the disk was idle 10 to 15% of the time.
- **The exit.** After the flush, the kernel took 0.1 to 0.15 s for each GB to free the buffer's 4 KiB pages. That is
  downtime, and would be 10 to 15 s for 100 GB.
- **The comparison.** `dd` had written 6.4 GB. With 8 to 17 GB it reached 1.0 to 2.6 GB/s, depending on the machine and the moment.

## Changes

GB/s from SIGTERM to the exit, with 8.7 GB dirty, in three rounds of different order. `dd` gave 2.58, 1.56 and 1.65.

| | 4 KiB pages | Huge pages |
|---|---|---|
| Two batches | 0.31, 1.45, 1.45 | 1.69, 1.90, 1.95 |
| Four batches | 1.61, 1.77, 1.73 | **2.24, 2.03, 2.16** |

Four batches gain 14 to 19%, and huge pages 25 to 31%, most of it in the exit. The 0.31 directly followed the first `dd`; that
execution took 142 s instead of 20, for a reason that was not found. The runs with huge pages also had the alignment that is
rejected below.

With 32 GB stored, on a machine whose `dd` gave 1.20 and 1.00 GB/s. The series ran out of time before its last two executions.

| | GB/s | Exit after the flush, s |
|---|---|---|
| `1d3ebd1` | 0.69, 0.87, 0.67 | 2.9, 3.6, 3.7 |
| Four batches | 0.81, 0.81 | 2.4, 3.1 |
| Four batches and huge pages | 1.52, 0.88 | 0.4, 0.4 |

That disk was the limit, so only the shorter exit is outside the noise.

Java 17 cannot call `madvise`, so huge pages come from glibc's tunable. The systemd unit and the Helm chart set it; the
chart's change was not rendered or deployed. Local clusters do not: on a virtual machine that returns free memory to its host,
filling 8 GB took 22 s with it and 6 s without, though on the machines above it was faster with it.

## Rejected

| Attempt | Result |
|---|---|
| Four batches at all times | `throughput --shape large`, whose six servers share a disk: 1.19, 1.21, 1.17 GB/s against 1.26, 1.27, 1.19, and jobs of 2.43, 2.28, 2.09 s against 2.09, 1.99, 2.17. Only a planned stop uses four. |
| Four batches on slow disks | Not built: each write takes about 25 ms there, and reads would wait behind twice as many. |
| Align the staging buffer to a huge page | A C loop wrote 1.7 to 2.0 GB/s from huge pages and 0.8 to 1.3 from scattered ones, so I expected a gain. It was 2.74, 2.91, 3.08 GB/s against 2.80, 2.63, 3.01. |

## The end of a planned stop in 0.3.0

A locked server takes writes again only when the coordinators have recorded the release, so a copy of its disks from the lock counts as an old disk.
In an upgrade, a server waits after its flush until its last writes have their second copies. If the flush fails and no two peers can take a block, one peer's disk is enough.
