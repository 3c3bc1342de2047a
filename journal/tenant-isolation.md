# Sharing a server among tenants and applications

## Problem

One application that wrote and reread without a pause took the small jobs of others from 0.07 s to over 40 s. `noisy-neighbor --neighbors OWN` reproduced it on four
servers of the small profile. The victim's jobs need a seventh of the disks. Its p99 in seconds, alone and then beside the aggressor, one run of 20 s each on a shared machine:

| The aggressor | `replicated` jobs | `disk` jobs | Reads of stored shuffles |
|---|---|---|---|
| Writes | 0.02, 2.1 | 0.16, 0.48 | 0.10, 0.28 |
| Reads | 0.02, 0.01 | 0.17, 0.63 | 0.11, 0.59 |
| Does both | 0.01, **60.6** | 0.18, 0.56 | 0.11, 0.63 |

The long wait needs a full buffer, hits only the jobs that leave dirty bytes behind, and grows thirtyfold with the aggressor's reads. The code gives three causes, which were not measured one by one:

1. An application could pass the credit queue only below 1/80 of the buffer, and the flusher took the largest runs first. So the victim's small runs stayed dirty, and it soon counted as large.
2. It then waited for whole runs of the aggressor to be flushed, and the flush was charged to nobody: it got what the device left it beside three reads.
3. A disk had up to six operations in progress, and a group commit carried up to a second of other applications' blocks. That explains the other two columns.

## Design

**Disk time** (`DiskQueue`, `DiskAccounts`). A device serves whatever is in progress, so the order must be decided before it. Batches are now written in steps, as reads were, and one queue starts both.
Steps in progress are limited to 25 ms of measured bandwidth: about one on a slow disk, while a fast one reaches the thread limits first.
The order is by least usage, which decays in 2 s: tenant, then reads against each kind of write, then application, then shuffle.

**Buffer space** (`TenantReserve`, `PushAdmission`). The disks decide the shares of throughput. Admission only has to keep each tenant's flush busy, and to keep room for those who hold little.
Each tenant has its own flush queues and batches.

**Read memory and heap** add a tenant's limit to their rule for applications. All four read one `TenantTable`.

| Rejected on paper | Why |
|---|---|
| Blocking in the file operations | The simulation has one thread, and a waiting batch would hold a real one. |
| Virtual time, as in the earlier read queue | A small job gets only its share, so it takes twice as long beside one neighbor. A burst credit needs a second mechanism. |
| Scheduling a flush under the application that owns the run | Its reads would then slow the flush that all other writers of its tenant wait for. It is still charged to that application's reads. |
| Shares as capacity over the number of holders | Idle holders shrink the busy ones' shares. Holders are compared with the largest instead. |
| Admitting the least holder first | An earlier version [stalled applications](flow-control.md#four-causes-of-slow-redirects) for 33 s that way. |

## Results

One run each on a machine with a load average of 50 to 150, during development, so not of one commit. The same command as above, after the change:

| The aggressor | `replicated` jobs | `disk` jobs | Reads of stored shuffles |
|---|---|---|---|
| Writes | 0.07, 0.06 | 0.16, 0.21 | 0.12, 0.19 |
| Reads | 0.03, 0.02 | 0.31, 0.21 | 0.13, 0.17 |
| Does both | 0.06, 0.03 | 0.16, 0.26 | 0.12, 0.16 |

| Weights 3 and 1, over 160 s | MB/s | Ratio | Total over one tenant alone |
|---|---|---|---|
| Writes | 14.9 and 6.0 | **2.47** | 0.98 |
| Reads | 15.3 and 4.6 | **3.33** | 1.00 |
| Both | 15.5 and 4.9 | 3.17 | 1.01 |

The bold ratios miss the target of 10%. Over 40 s, the ratio for writes varied from 1.9 to 4.3, probably with the buffers' levels.

## Wrong guesses

- **Fair queuing of credits would apply the weights.** A trace showed one application with 200 jobs almost never in the queue, against over 100 waiting applications of the other tenant.
  It gets its share because it may pass the queue while it holds little. The trace had the disks at 3.0 to 1 throughout.
- **Any admission could repay the borrowed reserve.** The 200 small applications then borrowed a byte for each byte of the other tenant, and weights of 3 and 1 gave 11.0 and 9.7 MB/s.
- **A quarter of the largest tenant's bytes should be protected.** Filling them starved that tenant for over a minute (15.7 and 3.8 MB/s after 40 s). With an eighth it takes about 30 s.
- **Half of the disk would do for a full buffer.** `ReadBurstTest` needed 5.4 s of disk time. It now gets two thirds.
- **Beside 200 writers, the victim's p99 was 0.5 to 0.9 s in most runs,** and two fixes changed nothing measurable: making its write-behind yield to its own requests, and dividing grants among tenants before sessions.
  Both stay, because both were unfair. A trace then showed the victim's tenant with as much recent usage as the aggressor: when too much first became dirty, it flushed all it had collected, with its lead.
  A deferrable flush now yields to other tenants too. The traced runs also lacked CPU time, so this may not be the only cause.
- **A read could overtake a write by its own application's usage.** Each of 50 readers then looked small, and a write's weight had no effect.
- **Later writes would evict the scenario's stored shuffles.** The cache keeps small groups, and the aggressor read 517 MB/s. The scenario now restarts the servers without their buffers.

The remaining delay and the error for reads are in [tenant-latency.md](tenant-latency.md).

## Limits

- A step costs bytes and accesses, not measured time. A device whose writes are much slower than its reads favors writers.
- With `direct-io=false`, the kernel decides when writes reach the device.
- A slow `fsync` of the file system delays every tenant's group commits.
- A writer that keeps the buffers full also delays an upgrade, whose waves wait for headroom. With several tenants, flow control sets in at 80% dirty, which is that check's limit, so it passes at times.
- Beside hundreds of busy applications of its own tenant, an application gets only its equal share.

## Flush selection

Each promotion sorted all waiting runs under the store lock. A weighted quickselect finds the same runs with under 4 comparisons for each of 10,000, instead of about 12.

## Replaced tests

| Test | Replacement | Reason |
|---|---|---|
| `ReadQueueTest` | `DiskQueueTest`, with the same four cases of order, and one for a fast disk | The class is gone. |
| `ReadQueueTest.aGroupCommitCompetesWithOneStep`, `DiskSchedulingTest.aGroupCommitSharesTheDiskWithOneRead` and `fourGroupCommitsShareTheDiskWithABacklogOfReads` | `DiskQueueTest.aWriteGetsItsShareBesideTheReadsOfManyApplications` | They counted the concurrent operations that gave a commit its share. The new test measures the share. |
| `DiskSchedulingTest.aSmallReadInterruptsALargeOne` | The same assertion, without ticks or a blocked commit | The commit no longer limits reads. With ticks of 5 ms every read counted as stalled, and the test failed once on a loaded machine. |
| `ReadBurstTest`, an expected failure | The same load and limit, counted in the disk's bytes | It passes, and a limit of wall time would depend on the machine. |
