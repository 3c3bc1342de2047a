# Detecting changed content after a recomputation

## Problem

The first digest covered each partition's record count, and a recomputed map compared it with the lost attempt's.

- Round-robin partitioning always gives the same counts. 10,000 ids with a random column came back as 7,479 distinct
  ids, without an error.
- A PySpark record is a batch of rows. The counts depended on the input order, so deterministic jobs failed. With few
  partitions they never changed, so nondeterministic jobs passed.
- The map did not know whether anything had read the old attempt. One mismatch failed every later job on that RDD.

## Who compares

| Option | Problem |
|---|---|
| The map compares, and asks the driver whether reducers have finished | Not built. A reducer of a failed stage attempt can still succeed later, and its result can be in the scheduler's queue or in deserialization, where no API shows it. |
| Each reducer registers with the driver before it reads | Not built. One more request per task, and a reducer that read and then failed would count. |
| Compare when Spark serializes a stage attempt, and kill older tasks | Not built. It has the same race, and needs Spark's private event queue to close it. |
| Mark the RDD indeterminate after a mismatch | Not built. It is a cached private field, and Spark 3.5 accepts late result tasks anyway. |
| **An accumulator carries the digest that each task read** | The mismatch is found only when the first new reducer succeeds. |

The scheduler merges accumulators on its own thread, only for successful tasks, and before it accepts their results. So the
check sees exactly the reducers that count, needs no request and no lock against the scheduler, and can unregister a map
stage's outputs or abort a job in time. It also covers a late task that replaces a registered map, and a second branch of a
plan that read the old content in an earlier job. Spark 4.3's own checksums miss the latter for RDDs, which have none.

## What is hashed

The digest is the sum of one mixed hash per record and partition.

| Serializer | Hash of a record |
|---|---|
| Relocatable (SQL, Kryo) | CRC32C of the bytes that are written anyway |
| Java | The bytes refer to earlier records, and `hashCode` may be an identity hash. Numbers, strings, byte arrays and pairs are hashed directly; other objects are serialized again. |
| PySpark | The pickle's opcodes are run on hashes, which gives one hash per row |

Map CPU in ns per record, 2 million records into 200 partitions, from the tasks' `executorCpuTime`, Spark 3.5.5 on a busy machine; median (range) of nine
alternating runs:

| Records | Without | With |
|---|---|---|
| SQL, 16 bytes | 231 (190 to 278) | 258 (195 to 389) |
| SQL, about 100 bytes | 1,021 (852 to 1,102) | 991 (798 to 1,070) |
| Kryo, long and string | 367 (280 to 452) | 314 (276 to 504) |
| Java, long and string | 493 (435 to 546) | 494 (440 to 593) |
| Java, own class, a new stream for each object (four runs) | 751 (646 to 820) | 1,870 (1,654 to 2,064) |
| Java, own class, one stream with `reset` and without class descriptors | 691 (564 to 978) | 995 (675 to 1,140) |

The noise hides the cost in the first four rows. Hashing a pickled pair of a string and an integer takes about 85 ns,
measured alone.

PySpark combines values in Python before every shuffle, so grouped lists and floating-point sums depend on the input order.
Its hash therefore ignores the order inside containers and the values of floats and bytes. A row that moves to another
partition is still detected. Hashing only keys would miss a random `groupBy` into few keys. On the JVM such sums still
count as a change, as in Spark 4.2's checksums.

## Failures and wrong guesses

- The first version missed cached RDDs. A failed job leaves cached partitions from both contents, so the rerun that its
  error recommends would have been wrong. Each shuffle now also remembers the digest behind each cached RDD.
- Dropping every cache that depends on the old content would destroy local checkpoints, and change data that users cache
  in order to fix it. Only a cache in the stage that has just read the new content is dropped.
- The digest travels in the map's location, and one case of Spark's `ShuffleSuite` expects equal locations for different
  records. That case runs without the digest.
- A loop of `pipe("cat").take(1)` did not reproduce a release of a buffer that another thread reads, in 50 jobs. Ending 200
  tasks just as another thread reads their last record reproduced it on both Spark releases.
