# A corrupt copy that no read has met counts as a copy

**Found by** the audit in [audit.md](audit.md), and shown by an independent tester (a model) with `history/unread-corruption`: a segment is overwritten in place,
and the other holder then loses its disk. The reader gets the loss error, never wrong data.

**That case lies outside the promises.** The requirements cover one crash and any planned restarts. The guarantees add the loss of one server's disks, and a second
failure after the first one's repair, which for corruption starts "when that copy is read". Here each of the two copies has a fault of its own, so the data is truly gone,
and the promised result is the explicit error. No design with two copies survives that unless it finds the first fault before the second, and silent corruption is found
only by reading. A background scan would shorten the interval to its period, but not close it. It was built later: [scrubbing.md](scrubbing.md).

**One fault and a planned step must lose nothing.** The author (a model) checked each step that gives up a copy:

| Step | Relies on | Result |
|---|---|---|
| Decommission or failed flush, with two independent servers left | Two copies. One is a new push, which both ends verify, unless there was a surplus copy. | Safe |
| The same with one server left, or with `disk` durability | One copy, which the peer only listed | **Lost data** |
| Disk drain, compaction | The same bytes with their checksums | A corrupt block stays detectable; no intact copy is given up |
| Repair's settlement, a planned restart | Deletes no copy on disk | Safe |

On two real servers, 8 overwritten bytes and `faro server decommission --wait` gave exit code 0, and then `DataLossException`.

**Fix.** Before a leaving server counts a last copy, it has the peer verify it, lists again, and pushes what is now missing. The request is the readers' corruption report.
For a peer's report the server reads the disk past all caches, because the next restart drops a cached copy. Servers before 0.2.1 verify the cached copy instead.

**Tests.** `UnreadCorruptionTest`; `SafeCopyTest.aCheckFindsCorruptionOnDiskBehindTheCache` and `aDrainKeepsTheChecksumOfACorruptBlock`.


**Cost.** In such a decommission the peer reads its copies once in each pass; not measured. No change of the protocol.
