# Restoring a sealed Spark output

## Problem

The driver unregisters an output that stays unreachable for `read.timeout`. If its map cannot reproduce [the seal](spark-seal.md), every job on that shuffle failed, even after the servers had returned with all its blocks.

## Decision

The driver remembers the status of each sealed output that a loss report unregisters. A recomputed map whose digest violates the seal aborts its own attempt, asks for that status, and reads the lost attempt.
If every block arrives, the task returns the old status as its result. Spark registers it like any other, so its scheduler needs no other change. The status has the sealed digest, and passes the same check as a new one.

| Option | Result |
|---|---|
| Never unregister an unreachable output | Not built. A deterministic job would wait for a destroyed server instead of recomputing. |
| The driver registers the output again before a stage attempt | Not built. Spark has chosen the missing maps before the plugin runs, and servers that return during the recomputation would be missed. |
| The driver searches the indexes for the refused map | Not built. It misses corrupt blocks, so it would restore an unreadable output, and use up the stage's attempts. |
| **The refused map reads the lost attempt** | Chosen. It verifies every checksum, and the driver waits for nothing. |

A status that the driver has handed out is never deleted as superseded. Otherwise a late task could register it after its deletion, and thereby supersede the only intact attempt.

**Cost.** Maps that match the seal do nothing new. A refused map still runs to its end, and reads its old output once. While the servers stay down, each of its task attempts waits for `read.timeout`,
so the job fails up to 8 minutes later with the defaults. A proven loss fails at once, as before.

**Limits.** A fallback deletes the shuffle's blocks. That happens if no server accepts the recomputed maps for `write.timeout`, or if a job starts while all outputs are unregistered and the cluster is unusable.
Outputs that Spark or the program unregisters are not remembered. That also keeps the tests of equal digests strict, which unregister intact outputs.

## Tests

`OutputRestorationIT`, on Spark 3.5 and 4, combines partitions from before and after an outage, restores an indeterminate shuffle and its input, reruns a failed job after the only copy has returned, and requires the error for a corrupt output.
No test covers the race with a late task, or a restoration under Comet, which uses the same `MapUpload.commit`.

**A wrong test.** `ServerFailureIT.readsRandomShuffleWhenItsServersReturn`, the expected failure, still failed with the fix. It killed all servers directly after the write, when both copies were only in memory,
so the restarted servers proved a real loss. It now flushes the servers first, and its assertion is unchanged. With the restoration disabled, it and the first three tests above fail on both versions.
