# When a real loss cannot be reported as one

The brief asks for an explicit loss error that names the partition if saved data is truly gone. Faro also promises never to report intact data as lost.
In three situations a client cannot tell which holds. Each was examined for a way to restore `DataLossException`, or a time limit. The decisions are a model's.

## A member is down

An independent tester's case kills a server that never had the blocks, and erases both holders. The read throws `DataUnavailableException` after `read.timeout`. **This stays.**

Take two runs. In both, server U is down and every other member says that it lacks the block. In the first, U never had it. In the second, a holder had found its copy corrupt and repair had
copied the block to U. The reader gets the same answers in both, because the only record of that copy was on U and on the erased holders. In the second run the block is intact and returns with U.
So any rule that reports a loss in the first run reports a false one in the second.
`LossProofTest.reportsALossOnlyWhenTheLastServerReturnsWithoutTheBlocks` runs both, up to U's return.

| Option | Verdict |
|---|---|
| Ignore a down server that is far down the candidate list | Unsound. A repair or decommission goes past servers that refuse it, up to the whole fleet. |
| Ignore a server that was declared dead | Unsound. It may return with its disks, and with the last copy. |
| Record every repaired copy at the coordinators | Sound only if each copy waits for that record. It is a new subsystem, and puts per-group state into the Raft log. |

The reader still gets no partial data, and an exception that names the shuffle, the partition and the attempts. Both exceptions are a `MissingDataException`, and both mean that the named maps must be recomputed.
What is lost is 120 s and the certainty. `faro server remove` is the operator's statement that a server will not return, and ends both.

## No leader

0.2.0 reported a loss without a leader, and [sometimes falsely](bug-outdated-map-reports-loss.md). **The narrower behaviour stays.** The two runs are: no server has joined, and a server has joined and taken
the blocks while all known ones were stopped. The known servers answer alike in both, and only a leader knows the members. A map version in the commit record would cover the writer's copies, but not a later repair whose source has lost its disk.
Reads of intact data still need no coordinator.

## The timeout of a search

In 0.2.0, the timeout of `findMissingAttempts` also cut off available servers, and the result then [named intact attempts](bug-search-timeout.md). A result within a fixed time and a true result exclude each other
if a holder is slow. **The bound is restored as a failure instead:** a caller that needs one completes the future, as with `orTimeout`, which stops the search and names nothing.

## A loss during a read

A read locates all its blocks first, so blocks that were already gone fail it before the first byte. A block that is lost or proves corrupt later fails it after a correct prefix. Preventing that would take
buffering the whole partition, which may exceed the reader's memory. The failure is never an end of stream, so no caller can take the prefix for the partition. Two pages said "always before the first byte", and were corrected.
