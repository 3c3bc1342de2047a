# Recomputing lost maps in Spark

## Problem

When every copy of some blocks is gone, Spark must recompute their maps, and only those. A
`FetchFailedException` names one map or every map of an executor, and Spark aborts a job after four
failed attempts of a stage. A recomputed map may also assign its records to other partitions than the
lost attempt did, after some reducers have consumed the old assignment.

## Finding the lost maps

The reader reports its missing attempts to the driver and waits. The driver unregisters them, and the
reader then throws a fetch failure that names no map.

A reader sees only the maps that wrote to its own partitions. So the driver first searches the rest of
the shuffle with index requests, for at most 60 s. It takes one partition of each group in turn, so a
search that times out has still sampled every group's servers.

| 8 maps with 2 partitions of their own each, 5 maps erased, 2 stage attempts allowed | Result on 3.5.9 and 4.3.0 |
|---|---|
| Only the reported attempts | The job aborts: each attempt discovers one more map. |
| With the search | Exactly the 5 maps run again. |

Spark counts failed attempts per stage, so searching only the reported shuffle cost one attempt per input, and a join of
four lost inputs aborted. A report now lists all shuffles of the stage, and the driver searches up to eight at once.
A join of five erased inputs takes one failed attempt.

The search has not been measured on a shuffle large enough to reach its timeout.

## Nondeterministic maps

The test shuffles 80,000 distinct rows by a random key. Four of eight reducers finish reading, every
server is erased, and the other four read the recomputed maps.

| Spark | Protection | Rows / distinct rows |
|---|---|---|
| 4.3.0 | A constant row checksum | 80,274 / 60,074 |
| 4.2.1, 4.3.0 | Real row checksums; Spark reruns the reducers | 80,000 / 80,000 |
| 3.5.9 | None | 80,045 / 60,044 |
| 3.5.9, 4.0.5, 4.1.4 | Faro's digest | The job fails, and the error names the map. |

Options for that digest; only the last was built:

| Option | Problem |
|---|---|
| A hash of the stored bytes | It depends on record order and on when the buffer was drained. |
| An order-independent hash of each record | It costs a hash per record, and fails correct jobs: a partial floating-point sum differs in its last bits when its input arrives in another order. |
| A hash of the record count of each partition | It misses records that swap partitions and leave all counts equal. |

The counts cost one increment per record. The driver puts the lost attempts' digests into the shuffle
handle, which Spark serializes again for each stage attempt, so a map compares without a request. The
price is a false alarm if no reducer had consumed the old attempt: the driver cannot know that.

One race remains, as with the built-in shuffle. A late task of an earlier stage attempt can replace a
registered map without any loss report, and nothing compares those two attempts. It was not reproduced.

That digest gave wrong answers and was replaced; see [spark-content-digest.md](spark-content-digest.md).

## A wrong guess

A comment in Spark SQL says that its shuffle cleanup deletes the data and leaves the map statuses
registered. The first version therefore tracked which attempts it had deleted, to treat them as lost
without requiring their digests. The test for that waited forever for a fetch failure: the removal
message also reaches the driver's own block manager, which unregisters the shuffle. Spark then simply
runs all maps again under the same shuffle id. The tracking was removed.
